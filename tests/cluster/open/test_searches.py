"""A search ends if its winner does, whatever its losers do."""

import pytest
from stage import PROGRAMS, final_status, run_as_under_eval


@pytest.fixture
def node(make_cluster):
    return make_cluster(1, "--threads=1", "--node-memory=64M")


@pytest.mark.parametrize("form", ["nested", "mutual", "needed"])
def test_core_2_a_loser_that_itself_calls_minimise_is_given_up(node, form):
    status = run_as_under_eval(node, "NestedSearch", form)
    assert node.ok("result", status["id"]) == "Just 1\n"


def test_core_3_a_cycle_of_waits_through_minimise_is_a_loop(node):
    command = [PROGRAMS / "SearchOfItself.hs", "--", "minimise"]
    assert "<<loop>>" in final_status(node, node.submit("--time-limit=30", *command))["error"]
    assert "<<loop>>" in node.fails(1, "eval", *command)


def test_core_4_a_sparked_search_that_main_needs_is_not_starved(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=200M")
    command = ["--time-limit=100", PROGRAMS / "StarvedSearch.hs", "--", "table", 27]
    assert len({cluster.ok("run", *command) for _ in range(4)}) == 1


@pytest.mark.parametrize("command", ["run", "eval"])
def test_a_node_that_is_needed_and_does_not_fit_fails_the_search(node, command):
    assert "out of memory" in node.fails(1, command, "--memory=64M", PROGRAMS / "NeededNode.hs", "--", 10**9)
