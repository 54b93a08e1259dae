"""Nodes other than the root that die or give notice, on real processes."""

import signal
import time

import pytest
from harness import ENDLESS, REPOSITORY, wait_for

TREE = [REPOSITORY / "bench/workloads/sat/Main.hs", "--", 400, 1704, 1, 30]  # It outlasts any test.


def await_age(cluster, job, seconds):
    """Returns a node other than the root, once the job is that old and has a fresh snapshot."""
    def ready():
        status = cluster.status(job)
        is_old = status["stats"]["run_seconds"] > seconds and status["stats"]["nodes_used"] == 3
        return is_old and status["progress"]["snapshot_age_seconds"] < 1 and status
    return min(set(cluster.node_names()) - {wait_for(ready, "the job to age")["root"]})


@pytest.mark.parametrize("number, reason", [(signal.SIGKILL, "a node was lost"),
                                            (signal.SIGTERM, "a node gave notice")])
def test_a_tree_goes_on_from_a_snapshot_without_the_node(make_cluster, number, reason):
    cluster = make_cluster(3, "--threads=1", "--node-memory=256M")
    job = cluster.submit("--time-limit=100", "--snapshot-every=0.5", *TREE)
    victim = await_age(cluster, job, seconds=10)
    cluster.signal(number, victim)
    wait_for(lambda: f"gone back to a snapshot, because {reason}" in cluster.ok("log", job), "the next run")
    wait_for(lambda: cluster.members()[victim]["pid"] is None, "the node to end")
    assert cluster.status(job)["stats"]["restarts"] == 0
    cluster.ok("cancel", job)


def test_snapshots_come_as_often_as_the_job_asks(make_cluster):
    cluster = make_cluster(1, "--node-memory=256M", LAZULI_SNAPSHOT_MILLISECONDS=10**8)
    job = cluster.submit("--time-limit=100", "--snapshot-every=0.3", *ENDLESS)
    wait_for(lambda: cluster.status(job)["stats"].get("snapshots", 0) >= 5, "snapshots")
    cluster.ok("cancel", job)
    assert "--snapshot-every" in cluster.fails(2, "submit", "--snapshot-every=0", *ENDLESS)


def test_a_node_ends_within_its_notice_though_the_hand_over_cannot(make_cluster, tmp_path):
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    job = cluster.submit("--time-limit=100", *ENDLESS)
    wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 1, "the job to start")
    with cluster.start("node", "--single", "--threads=1", "--node-memory=256M", "--listen=127.0.0.1:0",
                       "--data", tmp_path / "leaver", "--drain-seconds=3") as leaver:
        try:
            wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 2, "the node to work")
            cluster.pause("replica0", "replica1")
            leaver.terminate()
            start = time.monotonic()
            wait_for(lambda: leaver.poll() is not None, "the node to end")
            assert time.monotonic() - start < 10
        finally:
            leaver.kill()
            cluster.resume("replica0", "replica1")
