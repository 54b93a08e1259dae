"""A job that needs a node which an older job has filled waits for it, and loses nothing."""

import json

import pytest
from harness import wait_for
from stage import HOLD, PROGRAMS, assert_as_under_eval, has_ended


@pytest.mark.parametrize("disk, mib", [("0", 80), ("20M", 118)])
def test_a_job_that_needs_a_full_node_waits_for_it(make_cluster, disk, mib):
    cluster = make_cluster(2, "--threads=1", "--node-memory=64M", f"--node-disk={disk}")
    older = cluster.submit("--user=ada", "--time-limit=600", HOLD, "--", 48, 10**6)
    wait_for(lambda: any(node["live_bytes"] > 45 << 20
                         for node in json.loads(cluster.ok("cluster", "nodes", "--json"))), "a node to be full")
    command = [PROGRAMS / "Hoard.hs", "--", mib]
    job = cluster.submit("--user=bob", "--time-limit=120", *command)
    wait_for(lambda: has_ended(cluster, job) or (status := cluster.status(job))["state"] == "queued"
             and status["stats"]["later_runs"] > 0, "the job to wait", seconds=150)
    cluster.ok("cancel", older)
    assert assert_as_under_eval(cluster, job, command)["stats"]["later_runs"] <= 3
