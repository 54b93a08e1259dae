"""What is shared stays shared, is evaluated once, and crosses links in few and bounded steps."""

from harness import wait_for
from known_bugs import known_bug
from stage import PROGRAMS, comes_true, final_status, has_ended, run_as_under_eval, setting_up


@known_bug("scale-5", "it finishes on every node", sometimes=True)
def test_scale_5_an_expensive_thunk_that_two_lazy_fields_share_finishes_once(make_cluster):
    with setting_up():
        cluster = make_cluster(4, "--threads=1", "--node-memory=200M")
    for _ in range(3):
        status = run_as_under_eval(cluster, "HotFields", "trie")
        assert cluster.ok("log", status["id"]).count("FINISHED") == 1


@known_bug("graph-6", "it costs a round trip a cell", sometimes=True)
def test_graph_6_a_slow_lazy_list_is_read_in_few_round_trips(make_cluster):
    with setting_up():
        cluster = make_cluster(2, "--threads=1", "--node-memory=256M", "--link-round-trip=2")
    assert run_as_under_eval(cluster, "SlowCells", 60000, seconds=100)["stats"]["fetch_round_trips"] < 2500


@known_bug("graph-8", "each element is found again from the list's head", sometimes=True)
def test_graph_8_a_long_list_is_repaired_in_about_the_time_that_it_took_to_make(make_cluster):
    command = ["--time-limit=100", PROGRAMS / "CountedCells.hs", "--", 150_000]
    with setting_up():
        cluster = make_cluster(2, "--threads=1", "--node-memory=512M")
        healthy = final_status(cluster, cluster.submit(*command))["stats"]["run_seconds"]
        job = cluster.submit(*command)
        wait_for(lambda: "counted" in cluster.ok("log", job), "the list to be counted")
        cluster.kill(*{"node0", "node1"} - {cluster.status(job)["root"]})
    assert comes_true(lambda: has_ended(cluster, job), seconds=5 + 3 * healthy)


@known_bug("review-6", "it is one message, which no link can queue", sometimes=True)
def test_review_6_an_array_of_over_a_gibibyte_breaks_no_link(make_cluster):
    with setting_up():
        cluster = make_cluster(2, "--threads=1", "--node-memory=2500M", "--log-level=debug")
        job = cluster.submit("--time-limit=60", "--memory=2500M", PROGRAMS / "HugeArray.hs", "--", 1_080_000_000)

    def has_broken():
        return any("too much was queued" in cluster.log(name) for name in ("node0", "node1"))
    comes_true(lambda: has_ended(cluster, job) or has_broken(), seconds=100)
    assert not has_broken()
