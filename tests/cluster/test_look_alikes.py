"""Programs give `eval`'s answers with copies, entries and claims forced on, and some hits evaluated again."""

import os
import resource
import signal

import pytest
from harness import ENDLESS, REPOSITORY, wait_for, workers_of
from stress import check, check_idiom, check_mixtures, idiom_names

ALIKES = REPOSITORY / "tests/simulation/alikes/Main.hs"
FORCED = "+eager,+audit"


@pytest.fixture
def forced(make_cluster):
    return make_cluster(3, "--threads=2", "--node-memory=256M", LAZULI_SWITCHES=FORCED)


@pytest.mark.parametrize("switches", ["", FORCED])
@pytest.mark.parametrize("kind", ["memos", "types", "makers", "tries", "arrays", "tables", "searches"])
def test_things_that_look_alike_keep_their_own_values(make_cluster, lazuli, kind, switches):
    cluster = make_cluster(3, "--threads=1", "--node-memory=256M", LAZULI_SWITCHES=switches)
    words = [ALIKES, "--", kind, 3_000_000]
    expected = lazuli.ok("eval", *words)
    assert cluster.ok("run", "--time-limit=150", *words) == expected


@pytest.mark.parametrize("part", range(3))
def test_the_lazy_idioms(forced, part):
    assert {check_idiom(forced, number) for number in range(part, len(idiom_names()), 3)} == {None}


@pytest.mark.parametrize("first", [0, 32])
def test_workloads_races_and_generated_programs(forced, first):
    assert {check(forced, number, 150) for number in range(first, first + 32)} == {None}


def test_random_mixtures_of_lazy_data(forced):
    assert {check_mixtures(forced, number, False, 150) for number in (0, 3)} == {None}


def test_a_workers_crash_fails_its_test_though_the_job_goes_on(make_cluster):
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    job = cluster.submit("--time-limit=100", *ENDLESS)
    wait_for(lambda: cluster.status(job)["stats"]["cpu_seconds"], "the job to work")
    [worker] = workers_of(cluster.members()["node0"]["pid"])
    resource.prlimit(worker, resource.RLIMIT_CORE, (0, 0))
    os.kill(worker, signal.SIGSEGV)
    wait_for(lambda: cluster.status(job)["stats"]["later_runs"], "another run")
    with pytest.raises(AssertionError, match="crashed with signal|crashes_in"):
        cluster.down()
    cluster.expects_crashes = True
