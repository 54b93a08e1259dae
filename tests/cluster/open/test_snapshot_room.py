"""Snapshots of a job that fills its nodes."""

import signal
import time

from harness import is_running, wait_for
from programs import REPOSITORY
from stage import comes_true, setting_up


def test_a_snapshot_fits_the_nodes_that_wrote_it(make_cluster):
    cluster = make_cluster(5, "--threads=1", "--node-memory=48M")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        with setting_up():
            job = cluster.submit("--time-limit=30", REPOSITORY / "tests/simulation/Slabs.hs", "--", 200, 256)
        while time.monotonic() < deadline and (root := wait_for_root(cluster, job)):
            time.sleep(0.15)
            pid = cluster.members()[root]["pid"]
            cluster.signal(signal.SIGTERM, root)
            wait_for(lambda: not is_running(pid), "the root to end")
            cluster.up()
            time.sleep(0.2)
            assert comes_true(lambda: not waits_for_room(cluster, job, seconds=0.5), seconds=4)


def wait_for_root(cluster, job):
    """Its name, or None if the job has ended."""
    return wait_for(lambda: (status := cluster.status(job))["state"] != "queued" and status, "a root")["root"]


def waits_for_room(cluster, job, seconds):
    """The note is absent between two tries."""
    return comes_true(lambda: "too little memory" in "".join(cluster.status(job)["notes"]), seconds)
