"""A job fails for memory only if what it really needs is over its limit, or fits no node."""

import signal
import time

import pytest
from harness import wait_for
from known_bugs import known_bug
from replica_set import replica_set
from stage import HOLD, PROGRAMS, add_nodes, assert_as_under_eval, final_status, run_as_under_eval, setting_up, state_of


def case(name, what, nodes, threads, memory, program, *arguments, options=(), tries=1):
    return pytest.param((nodes, f"--threads={threads}", f"--node-memory={memory}"), program, arguments, options, tries,
                        id=name, marks=known_bug(name, what, sometimes=True))


@pytest.mark.parametrize("layout, name, arguments, options, tries", [
    case("node-3", "an undemanded spark's failure is left in a shared thunk", 1, 2, "1G",
         "PoisonedThunk", 1, 300_000_000, 2_300_000, 20000, options=["--memory=128M"], tries=3),
    case("node-6", "large arrays are charged to no task", 1, 2, "256M", "HoardedArrays", 100_000, 500_000_000),
    case("node-10", "a loser's huge array fails the job", 1, 1, "1G", "HugeLoser", "table"),
    case("scale-6", "a loser that allocates without end fails the job", 2, 1, "200M", "GrowingLoser", 200_000, 1),
    case("core-1", "a loser's claim on a lazy field is never withdrawn", 1, 1, "100M", "LazyLoser", "field", 3 * 10**9),
    case("core-5", "an undemanded search is never stopped", 1, 2, "100M", "SparkedSearch", "minimise", 3 * 10**9),
    case("core-6", "each spark resets its maker's record", 1, 2, "100M", "SparkedMap", "parMap", 3 * 10**9),
])
def test_a_job_that_needs_little_is_saved(make_cluster, layout, name, arguments, options, tries):
    with setting_up():
        cluster = make_cluster(*layout)
    for _ in range(tries):
        run_as_under_eval(cluster, name, *arguments, options=options, seconds=60)


@known_bug("client-6", "the crowding fails the job for good", sometimes=True)
def test_client_6_a_job_that_fits_outlives_a_neighbour(make_cluster):
    command = [PROGRAMS / "TwoTables.hs", "--", "(320,160)", "(150,200)"]
    with setting_up():
        cluster = make_cluster(1, "--threads=2", "--node-memory=400M")
        cluster.ok("run", "--user=bob", "--time-limit=60", HOLD, "--", 1, 1)
        job = cluster.submit("--user=ada", "--time-limit=60", *command)
        time.sleep(2.5)
        cluster.ok("run", "--user=bob", "--time-limit=60", HOLD, "--", 190, 200)
    assert_as_under_eval(cluster, job, command)


@known_bug("review-3", "the crowding is left in a spark's thunk", sometimes=True)
def test_review_3_a_moment_of_crowding_does_not_fail_a_job_later(make_cluster):
    source = PROGRAMS / "Crowded.hs"
    with setting_up():
        cluster = make_cluster(1, "--threads=3", "--node-memory=200M")
        cluster.ok("run", "--time-limit=60", source, "--", "victim", 1, 1, 1)
        cluster.submit("--time-limit=60", "--memory=200M", source, "--", "neighbour", 400_000_000, 7_600_000, 60)
    time.sleep(0.3)
    run_as_under_eval(cluster, "Crowded", "victim", 2 * 10**9, 1_700_000, 1200, options=["--memory=200M"], seconds=80)


@pytest.fixture
def replicas(tmp_path):
    """With no node."""
    with replica_set(tmp_path / "replicas") as made:
        made.stop("node")
        yield made


@known_bug("scale-9", "only nodes that have left are asked for room", sometimes=True)
def test_scale_9_a_job_finds_room_after_a_hundred_nodes_have_come_and_gone(replicas):
    with setting_up():
        wait_for(lambda: not replicas.node_names(), "the node to leave")
        add_nodes(replicas, "host", 3, 1, "64M")
        job = replicas.submit("--time-limit=140", PROGRAMS / "LateData.hs", "--", 3 * 10**9, 3_200_000)
        wait_for(lambda: replicas.status(job)["progress"]["output_bytes"], "the job to print")
        add_nodes(replicas, "guest", 100, 1, "64M")
        replicas.stop("guest", how=signal.SIGTERM)
        assert state_of(replicas, job) == "running"
    assert final_status(replicas, job)["error"] is None
