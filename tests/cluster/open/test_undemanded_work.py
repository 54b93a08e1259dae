"""What nothing demanded is bounded, what was shared stays shared, and what is garbage is freed."""

import pytest
from harness import is_running, wait_for
from stage import PROGRAMS, assert_as_under_eval, has_ended, run_as_under_eval

MIB = 1 << 20


def test_a_field_that_nothing_reads_is_not_built(make_cluster):
    cluster = make_cluster(3, "--threads=1", "--node-memory=256M")
    status = run_as_under_eval(cluster, "UnusedField", 2000, seconds=140)
    assert status["stats"]["max_node_live_bytes"] < 24 * MIB  # One matrix takes 32 MB.


def test_a_peek_at_endless_lists_moves_little(make_cluster):
    cluster = make_cluster(3, "--threads=1", "--node-memory=512M")
    status = run_as_under_eval(cluster, "PeekAtLists", "endless", seconds=140)
    assert status["stats"]["graph_bytes_sent"] < 25e6  # The cells that are read take 1.1 MB.


def test_a_pipeline_of_endless_lists_fills_no_node(make_cluster):
    cluster = make_cluster(4, "--threads=1", "--node-memory=256M")
    status = run_as_under_eval(cluster, "PeekInRounds", 1500, 0, seconds=140)
    assert status["stats"]["max_node_live_bytes"] <= 32 * MIB


def test_naming_sparks_evaluates_nothing(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M")
    status = run_as_under_eval(cluster, "UnusedEntries", 300, 2500, seconds=140)
    assert "making the matrix of size 25" not in cluster.ok("log", status["id"])


def test_keeping_results_evaluates_nothing(make_cluster):
    cluster = make_cluster(3, "--threads=1", "--node-memory=64M")
    status = run_as_under_eval(cluster, "UnreadFields", 400, 1_500_000, seconds=140)
    assert "explaining" not in cluster.ok("log", status["id"])


def run_with_a_restart(cluster, name, *arguments):
    """Kills the only node once it has a snapshot, and starts it again."""
    command = [PROGRAMS / f"{name}.hs", "--", *arguments]
    job = cluster.submit("--time-limit=140", *command)
    wait_for(lambda: cluster.status(job)["stats"].get("snapshots") or has_ended(cluster, job),
             "a snapshot", seconds=140)
    pid = cluster.members()["node0"]["pid"]
    cluster.kill("node0")
    wait_for(lambda: not cluster.members()["node0"]["pid"] and not is_running(pid), "the node to end")
    cluster.restart("node0")
    status = assert_as_under_eval(cluster, job, command)
    assert status["stats"]["rollbacks"] > 0, "the kill came after the job's end"
    return status


def test_restored_results_share_their_data(make_cluster):
    cluster = make_cluster(1, "--threads=3", "--node-memory=200M")
    status = run_with_a_restart(cluster, "RecalledPlans", 800, 6_000_000, 8000)
    assert status["stats"]["max_node_live_bytes"] < 8 * MIB  # The ten plans take 2 MB.


def test_restored_results_share_their_thunks(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M")
    status = run_with_a_restart(cluster, "RecalledNorm", 1000, 2_000_000)
    assert cluster.ok("log", status["id"]).count("computing the norm") == 1


@pytest.mark.parametrize("name, arguments", [pytest.param("GarbageTables", ["holds", 200], id="GarbageTables"),
                                             pytest.param("SparksInRegions", [200_000, 1000], id="SparksInRegions")])
def test_mutable_state_that_nothing_can_use_is_freed(make_cluster, name, arguments):
    cluster = make_cluster(1, "--threads=3", "--node-memory=64M")
    status = run_as_under_eval(cluster, name, *arguments, seconds=140)
    assert status["stats"].get("later_runs", 0) == 0


def test_an_array_that_a_lent_spark_mentioned_is_freed(make_cluster):
    cluster = make_cluster(2, "--threads=1", "--node-memory=24M")
    status = run_as_under_eval(cluster, "SparksInRegions", 10_000_000, 60, seconds=140)
    assert status["stats"].get("later_runs", 0) == 0
