"""Nodes of several threads: how they are laid out, and that all a job relies on still works."""

import json
import os
import signal
from pathlib import Path

import pytest
from catalogue import workloads
from harness import ENDLESS, REPAIRS_ONLY, wait_for, workers_of

QUEENS = workloads()["queens"]
HEAD = """import Control.Parallel.Strategies
slow :: Int -> Int
slow n = if n < 2 then n else slow (n - 1) + slow (n - 2)
"""


def threads_of(cluster):
    """By node: the threads of its worker in a job that has work for all."""
    job = cluster.submit("--time-limit=60", *ENDLESS)
    wait_for(lambda: (stats := cluster.status(job)["stats"]).get("threads_used", 0) == stats.get("threads")
             and stats["nodes_used"] == len(cluster.node_names()), "every thread to be taken")
    threads = {name: len(list(Path(f"/proc/{workers_of(member['pid'])[-1]}/task").iterdir()))
               for name, member in cluster.members().items() if member["role"] == "node"}
    cluster.ok("cancel", job)
    return threads


def cpu_seconds(cluster, job):
    return cluster.status(job)["stats"]["cpu_seconds"]


def process_ticks(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


@pytest.fixture
def threaded(make_cluster):
    return make_cluster(1, "--threads=4")


def test_the_layout_lasts_until_another_is_given(make_cluster):
    cluster = make_cluster(2)
    record = json.loads((cluster.folder / "local.json").read_text())
    assert record["version"] == 1 and all(set(member) == {"name", "role", "address"} for member in record["members"])
    cluster.up()
    assert threads_of(cluster) == {"node0": 1, "node1": 1}
    cluster.up("--nodes=1", "--threads=3")
    assert threads_of(cluster) == {"node0": 3}
    cluster.down()
    cluster.up()
    assert threads_of(cluster) == {"node0": 3}
    cluster.up("--nodes=2")
    assert threads_of(cluster) == {"node0": 1, "node1": 1}


@pytest.mark.parametrize("count", ["0", "257", "many"])
def test_a_bad_number_of_threads_is_refused(lazuli, count):
    assert "--threads" in lazuli.fails(2, "run", f"--threads={count}", QUEENS.main)


def test_every_thread_works_and_has_a_track(threaded, tmp_path):
    size = QUEENS.sizes["medium"]
    done = threaded.call("run", "--trace", tmp_path / "trace", QUEENS.main, "--", *size.args)
    assert done.stdout.decode() == size.expected and b"on 1 node with 4 threads" in done.stderr
    events = json.loads((tmp_path / "trace").read_text())["traceEvents"]
    assert {event["args"]["name"] for event in events if event["name"] == "thread_name"} == {
        f"node0/{thread}" for thread in range(4)}


def test_the_reason_for_a_poor_speedup_counts_threads(threaded, program):
    done = threaded.call("run", program(f"{HEAD}main = print (sum (parMap rseq slow [41, 42]))\n"))
    assert b"too few sparks: 2 for 4 threads" in done.stderr and b"`Main.slow`" in done.stderr, done.stderr.decode()


def test_output_stays_in_order_while_main_moves_between_threads(threaded, program):
    source = program(f"{HEAD}main = interact (unlines . withStrategy (parBuffer 8 rdeepseq) . map answer . lines)\n"
                     "  where answer line = line ++ show (slow (length line `mod` 16))\n")
    text = "".join(f"{'x' * (number % 61)}{number}\n" for number in range(150_000)).encode()
    assert threaded.ok("run", source, input=text) == threaded.ok("eval", source, input=text)


def test_jobs_come_and_go_beside_code_that_allocates_nothing(threaded, program):
    spinner = threaded.submit("--user=a", program(f"{HEAD}main = print (parMap rseq slow [90 .. 99])\n"))
    wait_for(lambda: threaded.status(spinner)["stats"].get("threads_used") == 4, "every thread to be taken")
    size = QUEENS.sizes["small"]
    for _ in range(5):
        assert threaded.ok("run", "--user=b", QUEENS.main, "--", *size.args) == size.expected
    assert "out of time" in threaded.fails(1, "run", "--user=b", "--time-limit=0.3", *ENDLESS)
    threaded.ok("cancel", spinner)
    pid = threaded.members()["node0"]["pid"]
    wait_for(lambda: not workers_of(pid), "the workers to end")
    readings = []
    wait_for(lambda: readings.append(process_ticks(pid)) or readings[-10:] == readings[-1:] * 10, "the node to rest")


def test_users_share_the_threads_equally(threaded):
    one = threaded.submit("--user=one", *ENDLESS)
    many = [threaded.submit("--user=many", *ENDLESS) for _ in range(3)]
    wait_for(lambda: cpu_seconds(threaded, one) > 3, "the credit of new jobs to run out")
    before = [cpu_seconds(threaded, job) for job in [one, *many]]
    wait_for(lambda: cpu_seconds(threaded, one) > before[0] + 6, "the jobs to run")
    own, *others = [cpu_seconds(threaded, job) - earlier for job, earlier in zip([one, *many], before)]
    assert 0.6 < own / sum(others) < 1.6


def test_a_job_that_outgrows_its_limit_fails_alone(threaded, program):
    source = program("import Control.Parallel.Strategies\n"
                     "main = print (sum (map length lists) + sum (map sum lists))\n"
                     "  where lists = parMap rdeepseq (\\i -> [i .. i + 9999999 :: Int]) [1 .. 64]\n")
    bystander = threaded.submit("--user=other", QUEENS.main, "--", *QUEENS.sizes["medium"].args)
    assert "out of memory" in threaded.fails(1, "run", "--memory=100M", source)
    assert threaded.ok("result", "--wait", bystander) == QUEENS.sizes["medium"].expected


@pytest.mark.parametrize("victim, number", [("root", signal.SIGKILL), ("other", signal.SIGKILL),
                                            ("other", signal.SIGTERM)])
def test_a_job_outlives_a_node(make_cluster, victim, number):
    cluster = make_cluster(2, "--threads=3", **REPAIRS_ONLY)
    job = cluster.submit(QUEENS.main, "--", *QUEENS.sizes["large"].args)
    wait_for(lambda: cluster.status(job)["stats"].get("threads_used") == 6, "every thread to work")
    wait_for(lambda: cpu_seconds(cluster, job) > 2, "work to be done")
    root = cluster.status(job)["root"]
    os.kill(cluster.members()[root if victim == "root" else {"node0": "node1", "node1": "node0"}[root]]["pid"], number)
    assert cluster.ok("result", "--wait", job) == QUEENS.sizes["large"].expected
    assert cluster.status(job)["stats"]["later_runs"] == (victim == "root")


def test_rounds_with_large_results_outlive_their_only_node(threaded):
    command = [workloads()["share-rounds"].main, "--", "rounds", 1, 12, 10000]
    job = threaded.submit(*command)
    wait_for(lambda: (stats := threaded.status(job)["stats"]).get("snapshots") and stats["sparks_created"] >= 100,
             "a snapshot, and two rounds")
    threaded.kill("node0")
    wait_for(lambda: threaded.members()["node0"]["pid"] is None, "the kill")
    threaded.up()
    assert threaded.ok("result", "--wait", job) == threaded.ok("run", *command)
    stats = threaded.status(job)["stats"]
    assert (stats["rollbacks"], stats["restarts"]) == (1, 0) and stats["sparks_created"] <= 11 * 48
