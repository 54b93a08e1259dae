"""A search ends if its winner does, whatever its losers do."""

import pytest
from known_bugs import known_bug
from stage import PROGRAMS, final_status, run_as_under_eval, setting_up


@known_bug("core-2", "a loser that searches is never overdue", sometimes=True)
@pytest.mark.parametrize("form", ["nested", "mutual"])
def test_core_2_a_loser_that_itself_calls_minimise_is_given_up(make_cluster, form):
    with setting_up():
        cluster = make_cluster(1, "--threads=1", "--node-memory=200M")
    run_as_under_eval(cluster, "NestedSearch", form, seconds=10)


@known_bug("core-3", "it hangs", sometimes=True)
def test_core_3_a_cycle_of_waits_through_minimise_is_a_loop(make_cluster):
    with setting_up():
        cluster = make_cluster(1, "--threads=1", "--node-memory=200M")
    job = cluster.submit("--time-limit=5", PROGRAMS / "SearchOfItself.hs", "--", "minimise")
    assert "<<loop>>" in final_status(cluster, job)["error"]


@known_bug("core-4", "main's demand does not reach an attempt that is under way", sometimes=True)
def test_core_4_a_sparked_search_that_main_needs_is_not_starved(make_cluster):
    with setting_up():
        cluster = make_cluster(1, "--threads=2", "--node-memory=200M")
    for _ in range(4):
        run_as_under_eval(cluster, "StarvedSearch", "table", 27)
