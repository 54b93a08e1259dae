"""A job that has gone back to a snapshot should be no slower than a new one."""

import signal

from harness import REPOSITORY, signal_workers, wait_for
from known_bugs import TRIES
from stage import final_status, has_ended, setting_up


def test_a_restored_tree_is_not_fetched_in_every_pass(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=96M")
    for _ in TRIES:
        with setting_up():
            job = cluster.submit("--time-limit=12", REPOSITORY / "tests/simulation/Overflow.hs", "--", "kept", 15, 40)
            wait_for(lambda: cluster.status(job)["stats"].get("snapshots") or has_ended(cluster, job), "a snapshot")
            signal_workers(cluster.members()[cluster.status(job)["root"] or "node0"]["pid"], signal.SIGKILL)
            status = final_status(cluster, job)
        assert status["stats"]["graph_bytes_sent"] < 130e6  # The tree takes 65 MB.
        assert status["state"] == "saved"
