"""A lazy trie should travel as its recipe after a restore too."""

import signal

from harness import REPOSITORY, signal_workers, wait_for
from stage import has_ended, setting_up

MOST_COPIES = 100_000  # There are about 50 without a fault.


def test_a_restored_trie_is_not_copied_thunk_by_thunk(make_cluster):
    cluster = make_cluster(6, "--threads=1", "--node-memory=600M")

    def count(job, name):
        return cluster.status(job)["stats"].get(name, 0)

    restores = 0
    for _ in range(20):
        with setting_up():
            job = cluster.submit("--time-limit=30", REPOSITORY / "tests/cluster/open/programs/Kalah.hs", "--", 11, 4000)
            wait_for(lambda: count(job, "snapshots") or has_ended(cluster, job), "a snapshot", seconds=120)
            # On crowded cores the root can misjudge the trie at the start. It then has no recipe to restore.
            stats = cluster.status(job)["stats"]
            if not 0 < stats.get("trees_sent", 0) == stats.get("thunks_copied", 0):
                cluster.call("cancel", job)
                continue
            signal_workers(cluster.members()[cluster.status(job)["root"] or "node0"]["pid"], signal.SIGKILL)
            wait_for(lambda: count(job, "thunks_copied") > MOST_COPIES or has_ended(cluster, job), "the end",
                     seconds=120)
        assert not count(job, "rollbacks") or count(job, "thunks_copied") <= MOST_COPIES
        restores += count(job, "rollbacks") > 0
        if restores == 2:
            break
    assert restores == 2
