"""A job fails for memory only if what it really needs is over its limit, or fits no node."""

import pytest
from harness import Lazuli, wait_for, workers_of
from known_bugs import TRIES, known_bug
from programs import REPOSITORY
from replica_set import replica_set
from stage import (HOLD, PROGRAMS, add_nodes, assert_as_under_eval, comes_true, has_ended, run_as_under_eval,
                   setting_up, state_of)

CROWDED = PROGRAMS / "Crowded.hs"
# `main` walks the first for some seconds, while a spark walks the second.
TABLES = [PROGRAMS / "TwoTables.hs", "--", "(70,100)", "(64,100)"]
NO_DISK = ["--node-disk=0"]
WITH_A_DISK_OR_NONE = pytest.mark.parametrize("disk", [[], NO_DISK], ids=["disk", "peer"])
WITH_ANY_DISK = pytest.mark.parametrize("disk", [[], NO_DISK, ["--node-disk=4M"]], ids=["disk", "peer", "both"])


def case(nodes, threads, memory, program, *arguments):
    return pytest.param((nodes, f"--threads={threads}", f"--node-memory={memory}"), program, arguments, id=program)


@pytest.mark.parametrize("layout, name, arguments", [
    case(1, 2, "128M", "PoisonedThunk", 1, 300_000_000, 2_300_000, 20000),
    case(1, 2, "64M", "HoardedArrays", 100_000, 200_000_000),
    case(1, 1, "1G", "HugeLoser", "table"),
    case(2, 1, "48M", "GrowingLoser", 30_000, 1),
    case(1, 1, "32M", "LazyLoser", "field", 10**9),
    case(1, 2, "48M", "SparkedSearch", "minimise", 10**9),
    case(1, 2, "48M", "SparkedMap", "parMap", 10**9),
])
def test_work_that_is_not_needed_fails_no_run(make_cluster, layout, name, arguments):
    status = run_as_under_eval(make_cluster(*layout), name, *arguments, seconds=140)
    assert status["stats"]["later_runs"] == 0


def test_a_job_whose_sparks_results_do_not_fit_is_run_without_them(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=64M")
    run_as_under_eval(cluster, "WideResults", 40, 125_000, 300_000_000, 5_000_000, seconds=140)


def assert_outlives_the_crowd(cluster, job):
    assert_as_under_eval(cluster, job, TABLES)
    assert "without its sparks" not in cluster.ok("log", job)


def test_a_job_that_fits_outlives_another_users(make_cluster, tmp_path):
    cluster = make_cluster(1, "--threads=3", "--node-memory=100M")
    cluster.ok("user", "add", "bob", "--output", tmp_path / "bob.toml")
    bob = Lazuli(LAZULI_CLUSTER=tmp_path / "bob.toml")
    bob.ok("run", HOLD, "--", 1, 1)  # The queue takes his next job to be as small.
    job = cluster.submit("--time-limit=140", *TABLES)
    wait_for(lambda: has_ended(cluster, job) or cluster.status(job)["stats"].get("max_node_live_bytes", 0) > 55e6,
             "the job to grow", seconds=140)
    bob.ok("run", HOLD, "--", 45, 100)
    assert_outlives_the_crowd(cluster, job)


@pytest.mark.parametrize("younger_mib", [40, 90])
def test_an_older_job_that_fits_is_not_restarted_for_another_users(make_cluster, younger_mib):
    cluster = make_cluster(1, "--threads=2", "--node-memory=100M")
    cluster.ok("run", "--user=bob", HOLD, "--", 1, 1)  # The queue takes his next job to be as small.
    older = cluster.submit("--user=ada", "--time-limit=140", HOLD, "--", 80, 10**6)
    wait_for(lambda: cluster.status(older)["stats"].get("max_node_live_bytes", 0) > 80e6, "the job to grow")
    younger = cluster.submit("--user=bob", "--time-limit=140", HOLD, "--", younger_mib, 100)
    wait_for(lambda: f"starting job {younger}" in cluster.log("node0") and state_of(cluster, younger) == "queued",
             "the younger job to give way")
    assert (state_of(cluster, older), cluster.status(older)["stats"]["later_runs"]) == ("running", 0)
    cluster.ok("cancel", older)
    cluster.ok("result", "--wait", younger)
    assert ", because older jobs" in cluster.ok("log", younger)


def test_a_job_that_fits_outlives_the_peak_of_an_earlier_one(make_cluster):
    cluster = make_cluster(1, "--threads=4", "--node-memory=100M")
    cluster.ok("run", CROWDED, "--", "neighbour", 1, 1, 1)  # The queue takes the next jobs to be as small.
    cluster.ok("run", PROGRAMS / "TwoTables.hs", "--", "(1,1)")
    cluster.submit(CROWDED, "--", "neighbour", 200_000_000, 2_200_000, 50)
    assert_outlives_the_crowd(cluster, cluster.submit("--time-limit=140", *TABLES))


def test_a_job_that_needs_two_nodes_waits_for_room_on_both(make_cluster, tmp_path):
    cluster = make_cluster(2, "--threads=1", "--node-memory=32M")
    cluster.ok("user", "add", "bob", "--output", tmp_path / "bob.toml")
    bob = Lazuli(LAZULI_CLUSTER=tmp_path / "bob.toml")
    neighbour = bob.submit("--time-limit=140", HOLD, "--", 20, 10**6)
    wait_for(lambda: bob.status(neighbour)["stats"].get("live_bytes", 0) > 20e6, "the neighbour to grow")
    command = [REPOSITORY / "tests/simulation/Late.hs", "--", 20_000_000, 1_850_000]
    job = cluster.submit("--time-limit=140", *command)
    comes_true(lambda: state_of(cluster, job) != "queued", 10)  # A slow poll can miss the whole run.
    wait_for(lambda: state_of(cluster, job) != "running", "the job to run short", seconds=140)
    bob.ok("cancel", neighbour)
    assert_as_under_eval(cluster, job, command)


def assert_waits_for_a_node(cluster, bring_back, *command):
    wait_for(lambda: len(cluster.node_names()) == 1, "the node to be missed")
    job = cluster.submit("--time-limit=140", *command)
    wait_for(lambda: has_ended(cluster, job) or "nodes that are away" in cluster.ok("status", job),
             "the job to run short", seconds=140)
    assert cluster.ok("run", HOLD, "--", 1, 1)  # It holds up no later job.
    bring_back()
    assert_as_under_eval(cluster, job, command)


@WITH_ANY_DISK
def test_a_job_that_needs_two_nodes_waits_for_one_that_is_paused(make_cluster, disk):
    cluster = make_cluster(2, "--threads=1", "--node-memory=32M", *disk)
    cluster.pause("node1")
    assert_waits_for_a_node(cluster, lambda: cluster.resume("node1"),
                            REPOSITORY / "tests/simulation/Late.hs", "--", 20_000_000, 1_850_000)


@WITH_ANY_DISK
def test_a_job_waits_for_the_only_node_that_is_large_enough(tmp_path, disk):
    with replica_set(tmp_path) as replicas:
        replicas.stop("node")
        wait_for(lambda: not replicas.node_names(), "the node to leave")
        add_nodes(replicas, "small", 1, 1, "32M", *disk)
        add_nodes(replicas, "large", 1, 1, "1G", *disk)
        replicas.stop("large")
        assert_waits_for_a_node(replicas, lambda: add_nodes(replicas, "again", 1, 1, "1G", *disk),
                                HOLD, "--", 60, 1)


@pytest.mark.parametrize("has_run_a_job", [True, False])
def test_a_job_waits_for_a_large_node_after_everything_has_restarted(tmp_path, has_run_a_job):
    with replica_set(tmp_path) as replicas:
        with setting_up():
            add_nodes(replicas, "large", 1, 1, "1G")
            if has_run_a_job:
                replicas.ok("run", "--time-limit=140", HOLD, "--", 60, 1)
                replicas.settle()
            replicas.stop(*replicas.processes)
            replicas.up(0, 1, 2)
            add_nodes(replicas, "small", 1, 1, "32M")
        assert_waits_for_a_node(replicas, lambda: add_nodes(replicas, "again", 1, 1, "1G"), HOLD, "--", 60, 1)


def test_a_job_that_fits_on_one_node_does_not_thrash_on_four(make_cluster):
    cluster = make_cluster(4, "--threads=1", "--node-memory=24M")
    status = run_as_under_eval(cluster, "NearlyFull", 16, 345_000, seconds=25)
    assert status["stats"]["spilled_bytes"] == 0


def test_a_map_that_fits_is_not_fetched_again_and_again(make_cluster):
    cluster = make_cluster(3, "--threads=1", "--node-memory=32M")
    status = run_as_under_eval(cluster, "Lookups", 32_000, 20_000, seconds=140)
    assert status["stats"]["graph_bytes_sent"] < 100e6  # The map takes 6 MB to send.


def bytes_moved_out(status):
    return status["stats"]["deposited_bytes"] + status["stats"]["disk_bytes_written"]


@WITH_A_DISK_OR_NONE
def test_a_deposit_frees_what_it_moves_though_packets_are_small(make_cluster, disk):
    cluster = make_cluster(3, "--threads=1", "--node-memory=32M", *disk, LAZULI_PACKET_BYTES=2000)
    command = [REPOSITORY / "tests/simulation/Late.hs", "--", 20_000_000, 1_850_000]
    status = assert_as_under_eval(cluster, cluster.submit("--time-limit=140", *command), command)
    assert 0 < bytes_moved_out(status) < 100e6  # The list takes 44 MB.


def test_waiting_sparks_keep_only_the_stack_that_they_use(make_cluster):
    cluster = make_cluster(1, "--threads=2", "--node-memory=64M", "--log-level=debug")
    run_as_under_eval(cluster, "DeepThenBlocked", 450_000, 3000, 500_000_000, seconds=140)
    assert cluster.peak_bytes("node0") < 256 << 20  # Each of 200 sparks has had a stack of 10 MB.


@known_bug("the limit counts neither the process itself nor its nurseries")
def test_a_node_stays_within_its_limit(make_cluster):
    cluster = make_cluster(1, "--threads=8", "--node-memory=64M", "--log-level=debug")
    for _ in TRIES:
        cluster.call("run", "--time-limit=60", CROWDED, "--", "neighbour", 1, 10**8, 1)
        with setting_up():
            peak_bytes = cluster.peak_bytes("node0")
            assert peak_bytes <= 160 << 20  # It is 100 to 110 MiB.
        assert peak_bytes <= 64 << 20


def nodes_with_a_part(cluster, disk):
    """A root with a disk needs no peer, and its few sparks may have ended before the job has spread."""
    return [name for name in ("node0", "node1")
            if disk == NO_DISK or workers_of(cluster.members()[name]["pid"]) or "has held" in cluster.log(name)]


@WITH_A_DISK_OR_NONE
def test_a_node_that_deposits_stays_near_its_limit(make_cluster, disk):
    cluster = make_cluster(2, "--threads=1", "--node-memory=128M", *disk, "--log-level=debug")
    cluster.ok("run", "--time-limit=140", REPOSITORY / "tests/simulation/Late.hs", "--", 20_000_000, 7_000_000)
    assert max(map(cluster.worker_peak_bytes, nodes_with_a_part(cluster, disk))) <= (128 + 64) << 20


@WITH_A_DISK_OR_NONE
def test_a_deposit_makes_no_second_copy_of_the_heap(make_cluster, disk):
    cluster = make_cluster(2, "--threads=1", "--node-memory=256M", *disk, "--log-level=debug")
    cluster.ok("run", "--time-limit=140", REPOSITORY / "tests/simulation/Late.hs", "--", 20_000_000, 14_000_000)
    assert max(map(cluster.peak_bytes, nodes_with_a_part(cluster, disk))) <= (256 + 128) << 20


def bytes_moved_to_scan_75_mib(make_cluster, passes, disk):
    cluster = make_cluster(3, "--threads=1", "--node-memory=48M", *disk)
    words = [PROGRAMS / "TwoShelves.hs", "--", 25, 50, passes]
    job = cluster.submit("--time-limit=140", *words)
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", "--memory=256M", *words)
    return bytes_moved_out(cluster.status(job))


@pytest.mark.parametrize("passes, disk", [(1, NO_DISK), (20, NO_DISK), (1, [])], ids=str)
def test_what_a_stack_points_to_is_not_deposited_in_vain(make_cluster, passes, disk):
    assert 0 < bytes_moved_to_scan_75_mib(make_cluster, passes, disk) < 75 << 20


@known_bug("each round spills even what would fit")
def test_nor_is_it_written_to_the_disk_in_each_pass(make_cluster):
    with setting_up():
        moved = bytes_moved_to_scan_75_mib(make_cluster, 20, [])
        assert 0 < moved < 22 * 75 << 20
    assert moved < 75 << 20


def test_an_array_of_long_rows_outgrows_its_node_and_is_read_again(make_cluster):
    run_as_under_eval(make_cluster(8, "--threads=1", "--node-memory=48M"), "LongRows", 1, 320, 256, 10)


@pytest.mark.parametrize("loop", ["forM", "foldM", "traverse", "replicateM"])
def test_arrays_below_idle_thunks_leave_a_full_node(make_cluster, loop):
    run_as_under_eval(make_cluster(4, "--threads=1", "--node-memory=48M"), "Summaries", loop, 60, 10000, seconds=140)
