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


@pytest.mark.parametrize("name, memory, arguments", [
    pytest.param("WinnersTable", "64M", ["grows", 100_000, 4000], id="core-10"),
    pytest.param("BusyWinner", "32M", [1, 100_000, 10_000_000], id="core-10-garbage"),
    pytest.param("DeepLoser", "32M", [1, 200_000_000, 30_000], id="memory-1"),
    pytest.param("Bystander", "32M", [1, 60_000, 15_000_000], id="memory-2-and-3"),
])
def test_ending_a_loser_spares_the_shared_thunks_that_are_needed(node, name, memory, arguments):
    command = [f"--memory={memory}", PROGRAMS / f"{name}.hs", "--", *arguments]
    job = node.submit("--time-limit=140", *command)
    answer = node.ok("eval", *command)
    assert answer.startswith(("Just 1\n", 'Just "good"\n'))
    assert final_status(node, job)["state"] == "saved"
    assert node.ok("result", job) == answer


def test_core_12_a_loser_whose_hoard_is_deposited_does_not_fail_the_job(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=40M")
    run_as_under_eval(cluster, "DepositedLoser", 1, 200_000_000, 16, seconds=140)


@known_bug("core-11", "what a loser has added to shared data is never freed", sometimes=True)
def test_core_11_a_loser_that_reads_a_shared_list_without_end_has_no_effect(node):
    assert node.ok("eval", "--memory=32M", PROGRAMS / "SharedList.hs", "--", "shared", 300_000_000) == "Just 1\n"


@known_bug("memory-5", "overdue attempts keep their memory, and ending one loses its node's field", sometimes=True)
def test_memory_5_a_search_fits_if_its_nodes_do_one_at_a_time(node):
    command = [PROGRAMS / "TwoNodes.hs", "--", "minimise", 2_400_000, 200_000_000]
    assert node.ok("eval", "--memory=32M", *command) == "Just 2\n"
