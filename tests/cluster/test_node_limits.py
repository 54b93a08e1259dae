"""A node at one of the system's limits refuses work, and lives."""

import os
import resource

from harness import EXAMPLES, is_running, wait_for
from test_snapshots import HOLDING, await_snapshot


def test_a_node_that_has_joined_needs_no_further_thread(make_cluster, program):
    """Its workers may take all that the system allows."""
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    tasks = f"/proc/{cluster.members()['node0']['pid']}/task"
    threads = set(os.listdir(tasks))
    await_snapshot(cluster, cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1), 1 << 20)
    assert set(os.listdir(tasks)) == threads


def test_a_node_that_runs_out_of_descriptors_says_so_and_goes_on_later(make_cluster, program):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    node = cluster.members()["node0"]["pid"]
    old = cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1)
    await_snapshot(cluster, old)
    soft, hard = resource.prlimit(node, resource.RLIMIT_NOFILE)
    resource.prlimit(node, resource.RLIMIT_NOFILE, (3, hard))
    new = cluster.submit("--time-limit=150", EXAMPLES / "Parallel.hs", "--", 8, 2)

    def has_said(text):
        return any(text in line and "Too many open files" in line for line in cluster.log("node0").splitlines())

    wait_for(lambda: not is_running(node) or has_said("could not start") and has_said("--snapshots"), "two refusals")
    assert is_running(node), cluster.log("node0")
    resource.prlimit(node, resource.RLIMIT_NOFILE, (soft, hard))
    assert cluster.ok("result", "--wait", new) == "150\n"
    assert await_snapshot(cluster, old, count=cluster.status(old)["stats"]["snapshots"] + 2)["stats"]["later_runs"] == 0
