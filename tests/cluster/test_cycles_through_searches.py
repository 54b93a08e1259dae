"""A search that needs its own answer is a loop, on however many nodes."""

from pathlib import Path

import pytest

PROGRAM = Path(__file__).with_name("programs") / "SearchAcrossNodes.hs"


@pytest.mark.parametrize("mode, seconds", [("find", 20), ("minimise", 5)])
def test_a_cycle_through_minimise_and_another_node_is_a_loop(make_cluster, mode, seconds):
    cluster = make_cluster(2, "--threads=1", "--node-memory=200M")
    assert "<<loop>>" in cluster.fails(1, "run", f"--time-limit={seconds}", PROGRAM, "--", mode, 30_000_000)


def test_a_loser_in_such_a_cycle_has_no_effect(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=200M")
    assert cluster.ok("run", "--time-limit=30", PROGRAM, "--", "loser", 30_000_000) == "Just 1\n"
