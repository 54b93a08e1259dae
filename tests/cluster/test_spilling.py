"""Heaps that are larger than their nodes, on real threads, disks and forked writers of snapshots."""

import signal

import pytest
from harness import Lazuli
from programs import REPOSITORY
from test_snapshots import await_snapshot, replace_nodes

OVERFLOW = REPOSITORY / "tests/simulation/Overflow.hs"


def test_thunks_of_twice_the_clusters_memory_outlive_their_root(make_cluster, tmp_path):
    cluster = make_cluster(2, "--threads=3", "--node-memory=16M", "--node-disk=40M", "--snapshots", tmp_path / "shared",
                           LAZULI_SNAPSHOT_MILLISECONDS=200)
    job = cluster.submit("--time-limit=150", OVERFLOW, "--", "kept", 15, 12)
    replace_nodes(cluster, signal.SIGKILL, await_snapshot(cluster, job)["root"])
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", OVERFLOW, "--", "dropped", 15, 12)
    stats = cluster.status(job)["stats"]
    assert stats["disk_bytes_written"] > 0 and stats["deposited_bytes"] > 0


def test_long_arrays_that_each_fit_are_spilled(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=128M", "--node-disk=1G")
    command = [REPOSITORY / "tests/simulation/LongArrays.hs", "--", 1_000_000, 10]
    assert cluster.ok("run", "--time-limit=140", *command) == cluster.ok("eval", *command)


@pytest.mark.parametrize("module", ["Map", "IntMap"])
def test_a_map_spills_while_it_is_built_from_a_list(make_cluster, program, module):
    main = program(f"""import qualified Data.{module}.Strict as M
entries = [(if i == 2 then 0 else i, (i, i + 1)) | i <- [1 .. 1500000 :: Int]]
main = print (M.foldl' (\\s (a, b) -> s + b - a) 0 (M.fromListWith const entries))
""")
    cluster = make_cluster(1, "--threads=1", "--node-memory=32M", "--node-disk=1G")
    assert cluster.ok("run", "--time-limit=100", main) == "1500000\n"


@pytest.mark.parametrize("percent, code", [(97, 0), (105, 1)])
def test_eval_sees_a_short_peak(percent, code):
    cells = (64 << 20) // 24 * percent // 100
    done = Lazuli().call("eval", "--memory=64M", REPOSITORY / "tests/simulation/Hover.hs", "--", cells, 0)
    assert (done.returncode, b"out of memory" in done.stderr) == (code, code != 0)
