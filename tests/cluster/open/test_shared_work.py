"""What is shared stays shared, is evaluated once, and crosses links in few and bounded steps."""

from harness import REPAIRS_ONLY, wait_for
from known_bugs import TRIES, known_bug
from stage import PROGRAMS, assert_as_under_eval, final_status, run_as_under_eval, setting_up

MIXED_CELLS = PROGRAMS.parents[1] / "programs" / "MixedCells.hs"


def test_an_expensive_thunk_that_two_lazy_fields_share_finishes_once(make_cluster):
    cluster = make_cluster(4, "--threads=1", "--node-memory=200M")
    status = run_as_under_eval(cluster, "HotFields", "trie", seconds=140)
    # A node that is taken for dead on a crowded machine may rightly cost an evaluation.
    losses = status["stats"]["repairs"] + status["stats"]["later_runs"]
    assert 1 <= cluster.ok("log", status["id"]).count("FINISHED") <= 1 + losses


def test_a_slow_lazy_list_is_read_in_few_round_trips(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=256M", "--link-round-trip=2")
    assert run_as_under_eval(cluster, "SlowCells", 60000, seconds=100)["stats"]["fetch_round_trips"] < 2500


def test_so_is_one_in_a_heap_that_is_half_full(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=100M")
    assert run_as_under_eval(cluster, "LookUps", 60, 20000, seconds=100)["stats"]["fetch_round_trips"] < 1000


def test_so_is_one_whose_tail_comes_first(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=200M")
    assert run_as_under_eval(cluster, "Transfers", "snoc", 50000, seconds=100)["stats"]["fetch_round_trips"] < 500


@known_bug("an array moves whole")
def test_a_few_look_ups_move_little_of_an_array(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=200M")
    for _ in TRIES:
        with setting_up():
            sent = run_as_under_eval(cluster, "Transfers", "array", 10**6, seconds=100)["stats"]["graph_bytes_sent"]
            assert sent < 17e6  # The array takes 8 MB.
        assert sent < 2e6


def assert_list_is_repaired(make_cluster, command):
    cluster = make_cluster(2, "--threads=1", "--node-memory=1G", **REPAIRS_ONLY)
    job = cluster.submit("--time-limit=140", *command)
    wait_for(lambda: "counted" in cluster.ok("log", job), "the list to be counted", seconds=140)
    cluster.kill(*{"node0", "node1"} - {cluster.status(job)["root"]})
    assert_as_under_eval(cluster, job, command)


def test_a_long_list_is_repaired_in_about_the_time_that_it_took_to_make(make_cluster):
    # It takes some ten seconds. Walking from the head for each element would take five minutes.
    assert_list_is_repaired(make_cluster, [PROGRAMS / "CountedCells.hs", "--", 500_000])


def test_so_is_one_with_two_constructors(make_cluster):
    assert_list_is_repaired(make_cluster, [MIXED_CELLS, "--", 300, 350_000])


def test_and_in_about_the_time_of_one_with_one(make_cluster):
    def repaired(odd_one_in, seconds):
        with setting_up():
            cluster = make_cluster(2, "--threads=1", "--node-memory=1G", **REPAIRS_ONLY)
            job = cluster.submit(f"--time-limit={seconds}", MIXED_CELLS, "--", odd_one_in, 200_000)
            wait_for(lambda: "counted" in cluster.ok("log", job), "the list to be counted")
            cluster.kill(*{"node0", "node1"} - {cluster.status(job)["root"]})
            return final_status(cluster, job)
    plain = repaired(10**9, seconds=60)
    assert repaired(300, seconds=min(60, 3 * plain["stats"]["run_seconds"]))["state"] == "saved"


def test_a_node_of_several_threads_repairs_lists_without_idling(make_cluster):
    cluster = make_cluster(2, "--threads=2", "--node-memory=200M", **REPAIRS_ONLY)
    job = cluster.submit("--time-limit=15", PROGRAMS / "ReturnedLists.hs", "--", 10_000)
    wait_for(lambda: "counted" in cluster.ok("log", job), "the lists to be counted")
    cluster.kill(*{"node0", "node1"} - {cluster.status(job)["root"]})
    assert final_status(cluster, job)["state"] == "saved"
