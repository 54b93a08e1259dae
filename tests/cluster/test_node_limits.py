"""A node at one of the system's limits refuses work, and lives."""

import json
import os
import re
import resource

import pytest

from harness import ENDLESS, EXAMPLES, REPOSITORY, children_of, is_running, wait_for, workers_of
from test_snapshots import HOLDING, await_snapshot

ARGUMENTS = "import System.Environment\nmain = getArgs >>= print . length . concat\n"
POWERS = "main = print (sum [length (show (3 ^ (n :: Int))) | n <- cycle [20000, 40000 .. 10 ^ 7]])\n"


def test_a_node_that_has_joined_needs_no_further_thread(make_cluster, program):
    """Its workers may take all that the system allows."""
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    tasks = f"/proc/{cluster.members()['node0']['pid']}/task"
    threads = set(os.listdir(tasks))
    await_snapshot(cluster, cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1), 1 << 20)
    assert set(os.listdir(tasks)) == threads


def test_a_node_that_runs_out_of_descriptors_says_so_and_goes_on_later(make_cluster, program):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    node = cluster.members()["node0"]["pid"]
    old = cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1)
    await_snapshot(cluster, old)
    soft, hard = resource.prlimit(node, resource.RLIMIT_NOFILE)
    resource.prlimit(node, resource.RLIMIT_NOFILE, (3, hard))
    new = cluster.submit("--time-limit=150", EXAMPLES / "Parallel.hs", "--", 8, 2)

    def has_said(text):
        return any(text in line and "Too many open files" in line for line in cluster.log("node0").splitlines())

    wait_for(lambda: not is_running(node) or has_said("could not start") and has_said("--snapshots"), "two refusals")
    assert is_running(node), cluster.log("node0")
    resource.prlimit(node, resource.RLIMIT_NOFILE, (soft, hard))
    assert cluster.ok("result", "--wait", new) == "150\n"
    assert await_snapshot(cluster, old, count=cluster.status(old)["stats"]["snapshots"] + 2)["stats"]["later_runs"] == 0


def limit_addresses(pid, count):
    resource.prlimit(pid, resource.RLIMIT_AS, (count, resource.RLIM_INFINITY))


def test_a_node_that_is_refused_memory_says_so_and_goes_on_later(make_cluster, program):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M")
    node = cluster.members()["node0"]["pid"]
    old = cluster.submit("--user=ada", "--time-limit=150", *ENDLESS)
    worker, = wait_for(lambda: workers_of(node), "a worker")
    limit_addresses(node, 0)
    new = cluster.submit("--user=bob", "--time-limit=150", program(ARGUMENTS), "--", *8 * [100_000 * "x"])
    wait_for(lambda: not is_running(node) or re.search("could not start: .*memory", cluster.log("node0")), "a refusal")
    assert is_running(node), cluster.log("node0")
    limit_addresses(node, resource.RLIM_INFINITY)
    assert cluster.ok("result", "--wait", new) == "800000\n"
    assert is_running(worker) and cluster.status(old)["stats"]["later_runs"] == 0


def test_a_worker_for_which_the_zygote_is_refused_memory_has_not_crashed(make_cluster):
    cluster = make_cluster(1, "--node-memory=256M")
    zygote, = children_of(cluster.members()["node0"]["pid"])
    limit_addresses(zygote, 0)
    job = cluster.submit("--time-limit=150", EXAMPLES / "Parallel.hs", "--", 8, 2)
    cause = wait_for(lambda: re.search(f"the worker of job {job} (.*)\n", cluster.log("node0")), "a refusal")[1]
    limit_addresses(zygote, resource.RLIM_INFINITY)
    assert cause == "could not start: Cannot allocate memory"
    assert cluster.ok("result", "--wait", job) == "150\n"


def test_a_node_counts_the_memory_of_a_restored_job_before_it_has_collected(make_cluster):
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    job = cluster.submit("--time-limit=150", REPOSITORY / "tests/cluster/open/programs/Hold.hs", "--", 48, 10**6)
    await_snapshot(cluster, job, 1 << 20, count=2)
    node = cluster.members()["node0"]["pid"]
    cluster.kill("node0")
    wait_for(lambda: not is_running(node) and not cluster.node_names(), "the node to end")
    cluster.restart("node0")
    wait_for(lambda: any(one["live_bytes"] >= 48 << 20 for one in json.loads(cluster.ok("cluster", "nodes", "--json"))),
             "the node to count it")
    wait_for(lambda: cluster.status(job)["stats"].get("rollbacks", 0) > 0, "the rollback to be told")


def test_no_job_is_given_up_while_its_only_node_is_refused_memory(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=256M")
    node = cluster.members()["node0"]["pid"]
    limit_addresses(node, 0)
    job = cluster.submit("--time-limit=150", program("main = print 7\n"))
    wait_for(lambda: cluster.log("node0").count("could not start") >= 16, "as many refusals as may fail a job")
    limit_addresses(node, resource.RLIM_INFINITY)
    assert cluster.ok("result", "--wait", job) == "7\n"


def test_jobs_leave_a_node_that_is_refused_memory(make_cluster, program):
    cluster = make_cluster(2, "--node-memory=256M")
    for name in ("node0", "node1"):
        node = cluster.members()[name]["pid"]
        limit_addresses(node, 0)
        assert cluster.ok("run", "--time-limit=150", program("main = print 7\n")) == "7\n"
        limit_addresses(node, resource.RLIM_INFINITY)


def await_refusal(cluster, job):
    """Or any other end of its first run."""
    def ending():
        status = cluster.status(job)
        found = re.search(f"the worker of job {job} (.*)\n", cluster.log("node0"))
        return found[1] if found else status["state"] == "failed" and status

    assert wait_for(ending, "its first run to end") == "was refused address space by the system"


@pytest.mark.parametrize("kind", ["integers", "sparks"])
def test_a_worker_that_is_refused_addresses_is_its_nodes_fault(make_cluster, program, kind):
    cluster = make_cluster(1, "--threads=2", "--node-memory=256M")
    job = cluster.submit("--time-limit=150", *(ENDLESS if kind == "sparks" else [program(POWERS)]))
    await_snapshot(cluster, job)
    worker, = workers_of(cluster.members()["node0"]["pid"])
    limit_addresses(worker, 0)
    await_refusal(cluster, job)


def test_so_is_one_that_has_addresses_for_its_heap_but_not_for_a_stack(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=256M")
    zygote, = children_of(cluster.members()["node0"]["pid"])
    for gibibytes in (1024, 2048 + 200):
        limit_addresses(zygote, gibibytes << 30)
        job = cluster.submit("--time-limit=150", program("main = print 7\n"))
        await_refusal(cluster, job)
        limit_addresses(zygote, resource.RLIM_INFINITY)
        assert cluster.ok("result", "--wait", job) == "7\n"
