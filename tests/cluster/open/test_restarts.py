"""A healthy job is neither restarted nor failed by what happens around it, and one that cannot run fails once."""

import json
import os
import re
import resource
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness import children_of, family_of, is_running, wait_for, workers_of
from lab import CLIENT_HOST
from replica_set import replica_set
from stage import (ENDLESS, HOLD, JOB, PROGRAMS, SHORT, Faults, add_nodes, comes_true, final_status, has_ended, in_lab,
                   separate, setting_up, start, state_of)

REPLICAS = ["replica0", "replica1", "replica2"]


def mapped_code_mb(pid):
    """Blocks lie below 2 GiB."""
    mappings = re.findall(r"^(\w+)-\w+ .*?^Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    return sum(int(kb) for begin, kb in mappings if 0x10010000 <= int(begin, 16) < 0x70000000) >> 10


def test_a_busy_node_frees_the_code_of_deleted_jobs(make_cluster, program):
    with setting_up():
        cluster = make_cluster(1, "--threads=2", "--node-memory=200M")
        cluster.wait_until_running(cluster.submit("--time-limit=100", *ENDLESS))
        for number in range(5):
            text = f"{number}{'x' * 4_000_000}"
            source = program(f'main = getContents >>= \\s -> putStr (take (1 + length s) "{text}")\n')
            cluster.ok("run", "--time-limit=60", f"--id=key{number}", source)
            cluster.ok("delete", f"key{number}")
    pid = cluster.members()["node0"]["pid"]
    assert comes_true(lambda: sum(map(mapped_code_mb, family_of(pid))) < 10, seconds=10)


def test_a_job_that_is_too_large_in_a_spark_of_a_spark_fails_once(make_cluster):
    with setting_up():
        cluster = make_cluster(8, "--threads=1", "--node-memory=400M", "--link-round-trip=2")
    for _ in range(3):
        job = cluster.submit("--memory=30M", "--time-limit=10", PROGRAMS / "NestedSparks.hs", "--", 3)
        status = final_status(cluster, job)
        assert (status["stats"]["later_runs"], status["error"].split(":")[0]) == (1, "out of memory")
        assert "without its sparks" in cluster.ok("log", job)  # That is the one restart.


def starts_of(lab, job):
    return sum(node.log().count(f"starting job {job}") for node in lab.nodes)


def start_endless_job(lab):
    with setting_up():
        start(lab)
        job = lab.operator.submit("--time-limit=150", *ENDLESS)
        wait_for(lambda: starts_of(lab, job), "the job to start")
    time.sleep(1)
    return job


@in_lab(nodes=3)
def test_a_replica_that_cannot_reach_the_nodes_moves_no_job(lab):
    job = start_endless_job(lab)
    lab.cut([lab.replicas[0].host], [node.host for node in lab.nodes], "meta l4proto tcp reject with tcp reset")
    assert not comes_true(lambda: any(f"{job} moves" in replica.log() for replica in lab.replicas), seconds=12)


@in_lab(nodes=4)
def test_a_short_outage_of_two_replicas_restarts_no_job(lab):
    job = start_endless_job(lab)
    for _ in range(4):
        separate(lab, lab.replicas[1:], [lab.replicas[0], *lab.nodes, CLIENT_HOST])
        time.sleep(5)
        lab.mend_links()
        with setting_up():
            wait_for(lab.is_whole, "the cluster to heal")
        assert not comes_true(lambda: starts_of(lab, job) > 1, seconds=3)


def test_orderly_drains_fail_no_job(make_cluster):
    with setting_up():
        cluster = make_cluster(3, "--threads=1", "--node-memory=256M")
        job = cluster.submit("--time-limit=150", *ENDLESS)
    for _ in range(11):
        time.sleep(0.7)
        assert cluster.status(job)["error"] is None
        with setting_up():
            root = wait_for(lambda: cluster.status(job)["root"], "a root")
            pid = cluster.members()[root]["pid"]
            cluster.signal(signal.SIGTERM, root)
            wait_for(lambda: not is_running(pid), "the node to drain")
            cluster.up()


@pytest.mark.parametrize("keeps_folder", [True, False])
def test_a_job_is_given_up_only_for_crashes(make_cluster, keeps_folder):
    """A signal from outside stands for a crash, which no known program causes."""
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    cluster.expects_crashes = True
    job = cluster.submit("--time-limit=150", *ENDLESS)
    starts = 0
    while not has_ended(cluster, job):
        assert starts < 16
        starts += 1
        node = cluster.members()["node0"]["pid"]
        wait_for(lambda: has_ended(cluster, job) or (
            (stats := cluster.status(job)["stats"])["later_runs"] >= starts - 1 and stats["cpu_seconds"]
            and workers_of(node)), "a root")
        for pid in [node] if starts == 1 else workers_of(node):
            resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
            os.kill(pid, signal.SIGKILL if starts <= 2 else signal.SIGSEGV)
            wait_for(lambda: not is_running(pid), "the process to end")
        if not keeps_folder:
            shutil.rmtree(cluster.folder / "data/node0", ignore_errors=True)
        cluster.up()
    assert starts >= 12 and "node0 crashed with signal 11" in cluster.status(job)["error"]


def test_an_outage_of_the_store_does_not_count_against_a_time_limit(make_cluster):
    with setting_up():
        cluster = make_cluster(1, "--node-memory=256M", "--link-round-trip=20")
        job = cluster.submit("--time-limit=10", JOB, "--", "count", 0, "t", input=b"0123456789abcde\n" * (60 << 16))
        wait_for(lambda: f"starting job {job}" in cluster.log("node0"), "the job to start")
        cluster.kill(*REPLICAS)
        time.sleep(12)
        cluster.up()
    assert final_status(cluster, job)["error"] is None


def test_each_job_of_a_sweep_gets_its_whole_time_limit(make_cluster):
    with setting_up():
        cluster = make_cluster(4, "--threads=1", "--node-memory=256M")
        jobs = [cluster.submit("--time-limit=5", *ENDLESS) for _ in range(5)]
    for stats in (final_status(cluster, job)["stats"] for job in jobs):
        assert stats["run_seconds"] - stats["waiting_for_turn_seconds"] > 0.8 * 5


def test_restarted_jobs_are_spread_over_the_nodes(make_cluster):
    with setting_up():
        cluster = make_cluster(4, "--threads=1", "--node-memory=200M")
        jobs = [cluster.submit("--time-limit=100", *ENDLESS) for _ in range(4)]
        for job in jobs:
            cluster.wait_until_running(job)
        cluster.kill(*cluster.members())
        for name in (*REPLICAS, "node0"):
            cluster.restart(name)
        time.sleep(4)
        cluster.up()
    wait_for(lambda: all(cluster.status(job)["stats"]["later_runs"] == 1 for job in jobs), "the jobs to start again")
    assert len({cluster.status(job)["root"] for job in jobs}) == 4


def test_a_long_pause_while_a_job_is_compiled_again_does_not_fail_it(make_cluster, program, tmp_path):
    """A leap of the replicas' clocks stands for the pause."""
    faults = Faults(tmp_path)
    source = program("".join(f"g{i} x = sum [y * {i} + x | y <- [1 .. x `mod` 7], odd y] + g{i + 1} (x + 1)\n"
                             for i in range(400)) + "g400 x = x\nmain = getContents >>= print . g0 . length\n")
    with setting_up():
        cluster = make_cluster(1, "--node-memory=256M", **faults.environment)
        cluster.ok("run", "--time-limit=60", *SHORT)
        cluster.kill("node0")
        job = cluster.submit("--time-limit=1000", source)
        cluster.down()
        for name in REPLICAS:
            for cached in (cluster.folder / "data" / name / "cache").rglob("*"):
                if cached.is_file():
                    cached.unlink()
        cluster.up()
        pids = [cluster.members()[name]["pid"] for name in REPLICAS]
        wait_for(lambda: any(map(children_of, pids)), "a replica to compile", seconds=20)
    with faults.having("leap"):
        assert not comes_true(lambda: any("no longer compiles" in cluster.log(name) for name in REPLICAS), seconds=5)
        cluster.kill(*cluster.members())
    cluster.up()
    assert comes_true(lambda: state_of(cluster, job) == "saved", seconds=60)


def test_a_job_waits_beside_a_deep_recursion(make_cluster):
    with setting_up():
        cluster = make_cluster(1, "--threads=2", "--node-memory=400M")
        neighbour = cluster.submit("--user=bob", "--time-limit=60", PROGRAMS / "DeepRecursion.hs", "--", 4, 100_000)
        time.sleep(2)
        job = cluster.submit("--user=ada", "--time-limit=60", HOLD, "--", 300, 10)
        time.sleep(8)
        cluster.ok("cancel", neighbour)
    assert final_status(cluster, job)["error"] is None


def test_a_neighbour_on_another_node_does_not_excuse_a_job_that_grows_for_ever(make_cluster):
    source = PROGRAMS / "Walker.hs"
    cluster = make_cluster(2, "--threads=1", "--node-memory=128M")
    neighbour = cluster.submit("--user=ada", "--time-limit=170", source, "--", 1_200_000, 10**9, 0)
    wait_for(lambda: any(node["live_bytes"] > 9 << 20 for node in json.loads(cluster.ok("cluster", "nodes", "--json"))),
             "the neighbour to grow")
    job = cluster.submit("--user=bob", "--time-limit=100", source, "--", 0, 1, 1)
    comes_true(lambda: has_ended(cluster, job) or cluster.status(job)["stats"]["later_runs"] > 3, seconds=90)
    status = cluster.status(job)
    assert status["stats"]["later_runs"] <= 3
    # If the neighbour's node has stolen its one spark, it really was crowded, and waits.
    assert status["state"] == "queued" or "out of memory" in status["error"]
    assert state_of(cluster, neighbour) == "running"


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path / "replicas") as made:
        yield made


def test_jobs_of_a_known_size_start_only_where_they_fit(replicas):
    with setting_up():
        replicas.stop("node")
        wait_for(lambda: not replicas.node_names(), "the node to leave")
        add_nodes(replicas, "large", 1, 2, "2G")
        replicas.ok("run", "--time-limit=60", "--memory=300M", HOLD, "--", 200, 150)
        add_nodes(replicas, "small", 1, 1, "128M")
    jobs = [replicas.submit("--time-limit=60", "--memory=300M", HOLD, "--", 200, 150) for _ in range(6)]
    assert [final_status(replicas, job)["error"] for job in jobs] == [None] * 6


def test_a_job_of_unknown_size_moves_from_a_node_that_is_too_small(replicas):
    replicas.stop("node")
    wait_for(lambda: not replicas.node_names(), "the node to leave")
    add_nodes(replicas, "large", 1, 1, "2G")
    add_nodes(replicas, "small", 1, 2, "128M")
    status = final_status(replicas, replicas.submit("--time-limit=60", HOLD, "--", 200, 150))
    assert (status["error"], status["stats"]["later_runs"]) == (None, 1)
