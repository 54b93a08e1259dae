"""Every workload prints GHC's answer, in one process and on a cluster."""

import pytest
from catalogue import workloads

each_workload = pytest.mark.parametrize("workload", workloads().values(), ids=lambda workload: workload.name)


@each_workload
def test_eval(lazuli, workload):
    small = workload.sizes["small"]
    assert lazuli.ok("eval", workload.main, "--", *small.args) == small.expected


@each_workload
def test_eight_nodes(cluster, workload):
    small = workload.sizes["small"]
    job = cluster.submit("--time-limit=150", workload.main, "--", *small.args)
    assert cluster.ok("result", "--wait", job) == small.expected
    stats = cluster.status(job)["stats"]
    assert (stats["duplicate_evaluations"], stats["repairs"], stats["later_runs"]) == (0, 0, 0)


def test_later_walks_move_little_of_a_spread_tree(cluster):
    bigheap = workloads()["bigheap"]
    medium = bigheap.sizes["medium"]
    job = cluster.submit("--time-limit=150", bigheap.main, "--", *medium.args, "4")
    assert cluster.ok("result", "--wait", job).startswith(medium.expected)
    stats = cluster.status(job)["stats"]
    assert stats["nodes_used"] > 1
    assert stats["graph_bytes_sent"] < 0.02 * 32 * int(medium.args[0])
