"""A search ends if its winner does, whatever its losers do."""

import pytest
from known_bugs import known_bug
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


def test_core_10_ending_a_loser_spares_the_table_that_the_winner_is_making(node):
    command = [PROGRAMS / "WinnersTable.hs", "--", "grows", 100_000, 4000]
    assert node.ok("eval", "--memory=64M", *command) == 'Just "good"\n[0,1]\n'
    status = final_status(node, node.submit("--time-limit=140", *command))
    assert (status["state"], status["stats"]["restarts"]) == ("saved", 0)
    assert node.ok("result", status["id"]) == 'Just "good"\n[0,1]\n'


def test_core_10_a_winner_that_has_made_much_garbage_is_not_taken_for_the_hoarder(node):
    command = ["--memory=32M", PROGRAMS / "BusyWinner.hs", "--", 1, 100_000, 10_000_000]
    job = node.submit("--time-limit=140", *command)
    assert node.ok("eval", *command) == "Just 1\n(100000,[1])\n"
    assert final_status(node, job)["state"] == "saved"
    assert node.ok("result", job) == "Just 1\n(100000,[1])\n"


def test_core_12_a_loser_whose_hoard_is_deposited_does_not_fail_the_job(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=40M")
    run_as_under_eval(cluster, "DepositedLoser", 1, 200_000_000, 16, seconds=140)


@known_bug("core-11", "what a loser has added to shared data is never freed", sometimes=True)
def test_core_11_a_loser_that_reads_a_shared_list_without_end_has_no_effect(node):
    assert node.ok("eval", "--memory=32M", PROGRAMS / "SharedList.hs", "--", "shared", 300_000_000) == "Just 1\n"
