# The systemd unit and the Slurm script left jobs without snapshots

Cases: admin-4 and admin-10, found by the operator's tester, a model.

**How it showed.** Under the unit, `--snapshots DIR` turned snapshots off (admin-4). With `nodes.sbatch --cluster FILE`, a large job began again in each allocation (admin-10).

**Cause.** `ProtectSystem=strict` made `DIR` read-only, and `ProtectHome` hid it. The script looked for the connection file only in `LAZULI_CLUSTER`.

**Fix.** The node's unit has `ProtectSystem=full` and no `ProtectHome`, and stops before remote file systems go. A node that cannot write `DIR` uses its own disk, and `status` gives the true reason. The script reads both forms of `--cluster`.

**What was considered.** `ReadWritePaths` cannot come from `NODE_OPTIONS`, so every operator would have needed a drop-in.

**Cost.** The node can write wherever the user `lazuli` can. Its workers still open no file.

**Tests.** Two in `tests/cluster/test_packaging.py`, and one in `test_snapshot_folders.py`. None runs systemd or Slurm.
