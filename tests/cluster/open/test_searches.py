"""A search ends if its winner does, whatever its losers do."""

import pytest
from stage import PROGRAMS, final_status, run_as_under_eval


@pytest.fixture
def node(make_cluster):
    return make_cluster(1, "--threads=1", "--node-memory=64M")


@pytest.mark.parametrize("form", ["nested", "mutual", "needed"])
def test_a_loser_that_itself_calls_minimise_is_given_up(node, form):
    status = run_as_under_eval(node, "NestedSearch", form)
    assert node.ok("result", status["id"]) == "Just 1\n"


def test_a_cycle_of_waits_through_minimise_is_a_loop(node):
    command = [PROGRAMS / "SearchOfItself.hs", "--", "minimise"]
    assert "<<loop>>" in final_status(node, node.submit("--time-limit=30", *command))["error"]
    assert "<<loop>>" in node.fails(1, "eval", *command)


def test_a_loser_that_needs_its_own_search_is_not_waited_for(node):
    # Waiting out its patience made each search take three times as long as the one before.
    assert node.ok("run", "--time-limit=140", PROGRAMS / "ChainOfSearches.hs", "--", 20) == "20\n"


@pytest.mark.parametrize("place", ["once", "everywhere"])
def test_losers_that_never_end_do_not_make_the_rounds_grow(node, place):
    # It takes some seconds. With a round four times as long for each overshoot, it would take hours.
    assert node.ok("run", "--time-limit=140", PROGRAMS / "EndlessLosers.hs", "--", 1000, place) == "Just Winner\n"


@pytest.mark.parametrize("others", ["cheap", "endless"])
def test_a_slow_winner_is_not_starved_by_what_ties_on_its_right(node, others):
    command = [PROGRAMS / "SlowWinner.hs", "--", 2 * 10**8, others]
    assert node.ok("run", "--time-limit=140", *command) == "Just (Winner 1)\n"


def test_an_infinite_tree_does_not_cost_the_square_of_the_depth_reached(make_cluster):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G")
    assert cluster.ok("run", "--time-limit=140", PROGRAMS / "FewestMoves.hs", "--", 26) == "Just 26\n"


@pytest.mark.parametrize("arguments", [
    pytest.param([10**6, 0, "far"], id="far"),
    pytest.param([10**6, 0, "near"], id="near"),
    pytest.param([1000, 30_000, "near"], id="slow-nodes"),
])
def test_a_large_subtree_that_loses_does_not_make_the_rounds_grow(node, arguments):
    # It takes some seconds. With a round four times as long for each overshoot, it would take hours.
    assert node.ok("run", "--time-limit=140", PROGRAMS / "LosingPlateau.hs", "--", *arguments) == "Just Winner\n"


def test_a_sparked_search_that_main_needs_is_not_starved(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=200M")
    command = ["--time-limit=100", PROGRAMS / "StarvedSearch.hs", "--", "table", 27]
    assert len({cluster.ok("run", *command) for _ in range(4)}) == 1


@pytest.mark.parametrize("command", ["run", "eval"])
def test_a_node_that_is_needed_and_does_not_fit_fails_the_search(node, command):
    assert "out of memory" in node.fails(1, command, "--memory=64M", PROGRAMS / "NeededNode.hs", "--", 10**9)


@pytest.mark.parametrize("name, memory, arguments", [
    pytest.param("WinnersTable", "64M", ["grows", 100_000, 4000], id="WinnersTable"),
    pytest.param("BusyWinner", "32M", [1, 100_000, 10_000_000], id="BusyWinner"),
    pytest.param("DeepLoser", "32M", [1, 200_000_000, 30_000], id="DeepLoser"),
    pytest.param("Bystander", "32M", [1, 60_000, 15_000_000], id="Bystander"),
])
def test_ending_a_loser_spares_the_shared_thunks_that_are_needed(node, name, memory, arguments):
    command = [f"--memory={memory}", PROGRAMS / f"{name}.hs", "--", *arguments]
    job = node.submit("--time-limit=140", *command)
    done = node.call("eval", *command)
    answer = done.stdout.decode()
    assert (done.returncode, done.stderr) == (0, b"")
    assert answer.startswith(("Just 1\n", 'Just "good"\n'))
    assert final_status(node, job)["state"] == "saved"
    assert node.ok("result", job) == answer
    assert "in order" not in node.ok("log", job)


def test_a_loser_whose_hoard_is_deposited_does_not_fail_the_job(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=40M")
    status = run_as_under_eval(cluster, "DepositedLoser", 1, 200_000_000, 16, seconds=140)
    assert "in order" not in cluster.ok("log", status["id"])


@pytest.mark.parametrize("name, arguments, answer", [
    pytest.param("SharedList", ["shared", 300_000_000], "Just 1\n", id="SharedList"),
    pytest.param("TwoNodes", ["minimise", 2_400_000, 200_000_000], "Just 2\n", id="TwoNodes"),
])
@pytest.mark.parametrize("command", ["run", "eval"])
def test_a_search_fits_if_it_does_in_order(node, command, name, arguments, answer):
    assert node.ok(command, "--memory=32M", PROGRAMS / f"{name}.hs", "--", *arguments) == answer


def test_eval_reads_its_input_again_and_prints_nothing_twice(lazuli):
    numbers = "".join(f"{n}\n" for n in range(60_000)).encode()
    done = lazuli.call("eval", "--memory=32M", PROGRAMS / "SearchAmidInput.hs", input=numbers)
    assert done.stdout.decode().splitlines() == [str(sum(range(30_000))), "Just 1", str(sum(range(30_000, 60_000)))]
    assert (done.returncode, done.stderr.count(b"to search in order")) == (0, 1)
