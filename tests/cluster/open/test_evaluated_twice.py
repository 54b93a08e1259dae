"""With no fault, a shared thunk finishes once, and a job's counters admit it if one does not."""

import pytest
from known_bugs import known_bug
from stage import PROGRAMS, final_status, setting_up


@pytest.fixture
def finishes(make_cluster):
    def run(mode):
        """Returns how often the thunk finished, and the job's counters."""
        with setting_up():
            cluster = make_cluster(2, "--threads=2", "--node-memory=200M")
            job = cluster.submit("--time-limit=20", PROGRAMS / "TwiceInTrie.hs", "--", mode)
            status = final_status(cluster, job)
            assert (status["state"], status["stats"]["repairs"], status["stats"]["restarts"]) == ("saved", 0, 0)
            return cluster.ok("log", job).count("FINISHED"), status["stats"]
    return run


@known_bug("K28", "a thunk without a path is finished on each node where its waiter cannot give way", sometimes=True)
@pytest.mark.parametrize("mode", ["hidden", "waited"])
def test_k28_an_expensive_thunk_finishes_once(finishes, mode):
    count, _ = finishes(mode)
    assert count == 1


@known_bug("K29", "only thunks that are entered again after a repair are counted", sometimes=True)
@pytest.mark.parametrize("mode", ["cheap", "hidden"])
def test_k29_a_thunk_that_finishes_twice_is_counted(finishes, mode):
    count, stats = finishes(mode)
    assert count == 1 or stats["duplicate_evaluations"] > 0
