"""References and unboxed arrays in thunks that other threads and nodes evaluate."""

from pathlib import Path

import pytest
from harness import wait_for

SOURCE = Path(__file__).parent.parent / "simulation/state/Main.hs"


@pytest.mark.parametrize("arguments", ["1 40 32 20 300000", "6 8 16 20 300000", "1 3 16 500000 300000"])
def test_references_come_back_from_sparks(make_cluster, arguments):
    cluster = make_cluster(3, "--threads=2")
    command = [SOURCE, "--", *arguments.split()]
    job = cluster.submit(*command)
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)
    assert cluster.status(job)["stats"]["sparks_stolen"] > 0


@pytest.mark.parametrize("victim", ["root", "other"])
def test_a_lost_node_changes_nothing(make_cluster, victim):
    cluster = make_cluster(3, "--threads=2")
    command = [SOURCE, "--", 2, 30, 16, 20, 300000]
    job = cluster.submit(*command)
    wait_for(lambda: cluster.status(job)["stats"].get("sparks_stolen", 0) > 10, "sparks to be lent")
    root = cluster.status(job)["root"]
    cluster.kill(root if victim == "root" else min(set(cluster.node_names()) - {root}))
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)
