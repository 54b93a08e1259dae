"""The death of a node that has returned a lazy result is repaired, and does not send the job back."""

from pathlib import Path

import pytest

from harness import REPAIRS_ONLY, wait_for

PROGRAMS = Path(__file__).parent / "programs"


@pytest.fixture
def assert_repaired(make_cluster):
    def run(name, *arguments):
        words = [PROGRAMS / f"{name}.hs", "--", *arguments]
        cluster = make_cluster(2, "--threads=1", "--node-memory=200M", **REPAIRS_ONLY)
        job = cluster.submit("--time-limit=140", *words)
        wait_for(lambda: "counted" in cluster.ok("log", job), "the list to be counted")
        cluster.kill(*{"node0", "node1"} - {cluster.status(job)["root"]})
        wait_for(lambda: cluster.status(job)["state"] not in ("queued", "running"), "the job to end", seconds=150)
        assert cluster.ok("result", job) == cluster.ok("eval", "--memory=1G", *words)
        assert cluster.status(job)["stats"]["later_runs"] == 0
    return run


def test_a_list_whose_tail_changes_its_field_at_every_cell(assert_repaired):
    assert_repaired("MixedCells", 2, 10_000)


def test_a_list_of_which_the_root_has_copies_of_thunks(assert_repaired):
    assert_repaired("DroppedInputs", 4000, 5000)
