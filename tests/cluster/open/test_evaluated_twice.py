"""With no fault, a shared thunk finishes once, and a job's counters admit it if one does not."""

import pytest
from stage import PROGRAMS, final_status, setting_up


@pytest.fixture
def finishes(make_cluster):
    def run(mode):
        """Returns how often the thunk finished, and the job's counters."""
        with setting_up():
            cluster = make_cluster(2, "--threads=2", "--node-memory=200M")
            job = cluster.submit("--time-limit=20", PROGRAMS / "TwiceInTrie.hs", "--", mode)
            status = final_status(cluster, job)
            assert (status["state"], status["stats"]["repairs"], status["stats"]["later_runs"]) == ("saved", 0, 0)
            return cluster.ok("log", job).count("FINISHED"), status["stats"]
    return run


@pytest.mark.parametrize("mode", ["hidden", "waited", "rare", "searched"])
def test_an_expensive_thunk_finishes_once(finishes, mode):
    count, _ = finishes(mode)
    assert count == 1


def test_a_thunk_that_finishes_twice_is_counted(finishes):
    count, stats = finishes("searched")
    assert count == 1 or stats["duplicate_evaluations"] > 0


def test_a_cheap_one_finishes_at_most_once_on_each_node(finishes):
    count, _ = finishes("cheap")
    assert 1 <= count <= 2
