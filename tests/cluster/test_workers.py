"""Each run has a confined process on each node. Jobs misbehave with the primitive of unsafe_trace.cc."""

import ctypes
import os
import re
import resource
import signal
import socket
import struct
import subprocess
import tomllib
from pathlib import Path

import harness
import pytest
from harness import ENDLESS, assert_loss_cost_little, children_of, is_running, wait_for, workers_of
from known_bugs import machine_lacks

UNSAFE = """import Debug.Trace
import System.Environment
slow :: Int -> Int
slow n = if n < 2 then n else slow (n - 1) + slow (n - 2)
main = do
  size : deed <- getArgs
  print (trace (unwords ("unsafe" : deed)) (slow (read size)))
"""
SPARKS = """import Control.Parallel.Strategies
slow :: Int -> Int
slow n = if n < 2 then n else slow (n - 1) + slow (n - 2)
main = print (sum (parMap rseq (\\n -> slow (35 + n `mod` 2)) [1 .. 100]))
"""
STORE_CHANNEL, JOBS_CHANNEL, GRAPH_CHANNEL = 0, 1, 3


@pytest.fixture
def unsafe(make_cluster, program, monkeypatch):
    """One node. Whatever its jobs do, it must live, and a neighbour's job must not notice."""
    monkeypatch.setattr(harness, "LAZULI", f"{harness.LAZULI}-unsafe")
    cluster = make_cluster(1, "--threads=2", "--node-memory=64M")
    cluster.node = cluster.members()["node0"]["pid"]
    resource.prlimit(children_of(cluster.node)[0], resource.RLIMIT_CORE, (0, 0))
    source = program(UNSAFE)
    cluster.misbehave = lambda *deed, size=10: cluster.submit("--time-limit=100", source, "--", size, *deed)
    neighbour = cluster.submit("--time-limit=100", source, "--", 99, "nothing")
    worker, = wait_for(lambda: workers_of(cluster.node), "the neighbour's worker")
    yield cluster
    assert cluster.members()["node0"]["pid"] == cluster.node and is_running(worker)
    status = cluster.status(neighbour)
    assert (status["state"], status["stats"]["later_runs"]) == ("running", 0)
    assert cluster.ok("run", source, "--", 10, "nothing") == "55\n"


def await_death(cluster, job, cause):
    wait_for(lambda: re.search(f"the worker of job {job} {cause}", cluster.log("node0")), "the worker's end")
    cluster.call("cancel", job)
    wait_for(lambda: len(workers_of(cluster.node)) == 1, "its process to go")


def test_a_job_that_writes_wild_memory_fails_alone_after_ten_tries(unsafe):
    error = unsafe.fails(1, "result", "--wait", unsafe.misbehave("wild", 8))
    assert "node0 crashed with signal 11" in error
    assert unsafe.log("node0").count("crashed with signal 11") in (10, 11)


def test_a_job_that_spoils_the_memory_that_it_shares_with_its_node_is_ended(unsafe):
    for seed in range(6):
        await_death(unsafe, unsafe.misbehave("scribble", seed), "broke the rules")


def test_a_job_and_its_child_can_make_no_forbidden_call(unsafe, tmp_path):
    secret = tmp_path / "secret"
    secret.write_text("secret")
    with subprocess.Popen(["sleep", "100"]) as victim:
        try:
            job = unsafe.misbehave("calls", secret, victim.pid)
            assert unsafe.ok("result", "--wait", job) == "55\n"
            assert "allowed: []" in unsafe.ok("log", job)
            assert victim.poll() is None and secret.read_text() == "secret"
        finally:
            victim.kill()


def test_a_job_can_send_only_to_its_own_workers(unsafe):
    with socket.create_server(("127.0.0.1", 0)) as stranger:
        for channel, cause in ((STORE_CHANNEL, "broke the rules"), (JOBS_CHANNEL, "broke the rules"),
                               (GRAPH_CHANNEL, "was stuck")):
            await_death(unsafe, unsafe.misbehave("forge", channel, stranger.getsockname()[1]), cause)
        stranger.setblocking(False)
        with pytest.raises(BlockingIOError):
            stranger.accept()


def test_a_failed_check_in_a_worker_fails_its_job_at_once(unsafe):
    job = unsafe.misbehave("garble", size=99)
    assert "internal error on node0" in unsafe.fails(1, "result", "--wait", job)
    assert unsafe.status(job)["stats"]["later_runs"] == 0


def test_a_worker_leaves_a_request_to_stop_to_its_node(unsafe):
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        os.kill(*workers_of(unsafe.node), number)
    assert unsafe.ok("result", "--wait", unsafe.misbehave("nothing")) == "55\n"


def test_a_refused_allocation_costs_a_job_only_its_worker(unsafe):
    await_death(unsafe, unsafe.misbehave("allocate", 60), "exited with code 1")
    assert "the system gives its worker no more memory" in unsafe.log("node0")


def test_a_job_that_sticks_is_ended(unsafe):
    await_death(unsafe, unsafe.misbehave("sleep"), "was stuck")


def test_a_job_that_takes_memory_past_its_limit_is_ended(unsafe):
    await_death(unsafe, unsafe.misbehave("hog", 700), r"took more than \d+ MB")


def test_the_children_of_a_job_end_with_it(unsafe):
    job = unsafe.misbehave("fork", size=99)
    child, = wait_for(lambda: [pid for worker in workers_of(unsafe.node) for pid in children_of(worker)], "the child")
    unsafe.ok("cancel", job)
    wait_for(lambda: not is_running(child), "the child to end")


def test_the_zygote_buries_the_orphans_of_a_worker(make_cluster, program, monkeypatch):
    """Nobody else would, where the node is the first process of a container."""
    monkeypatch.setattr(harness, "LAZULI", f"{harness.LAZULI}-unsafe")
    cluster = make_cluster(1, "--node-memory=64M")
    node = cluster.members()["node0"]["pid"]
    cluster.submit("--time-limit=100", program(UNSAFE), "--", 99, "fork")
    worker, = wait_for(lambda: workers_of(node), "a worker")
    child, = wait_for(lambda: children_of(worker), "the child")
    os.kill(node, signal.SIGSTOP)
    os.kill(worker, signal.SIGKILL)
    try:
        wait_for(lambda: child in workers_of(node), "the zygote to adopt it", seconds=20)
    finally:
        os.kill(node, signal.SIGCONT)
    wait_for(lambda: not Path(f"/proc/{child}").exists(), "the child to be buried")


def test_a_job_can_hide_no_memory_in_shared_pages(unsafe):
    job = unsafe.misbehave("hide", 700)
    assert unsafe.ok("result", "--wait", job) == "55\n"
    assert "made 0\n" in unsafe.ok("log", job)


def test_a_job_that_hides_its_memory_in_page_tables_is_ended(unsafe):
    await_death(unsafe, unsafe.misbehave("tables", 700), r"took more than \d+ MB")


def test_a_job_can_start_only_a_few_processes_and_threads(unsafe):
    for deed, least, most in (("forks", 1, 8), ("threads", 1, 18), ("grandchild", 0, 0)):
        job = unsafe.misbehave(deed, 36)
        assert unsafe.ok("result", "--wait", job) == "55\n"
        assert least <= int(re.search(r"made (-?\d+)", unsafe.ok("log", job))[1]) <= most


def test_a_job_that_takes_memory_in_its_children_is_ended(unsafe):
    await_death(unsafe, unsafe.misbehave("hogs", 4, 200, size=99), r"took more than \d+ MB of memory in its children")


def test_the_processor_time_of_children_that_come_and_go_is_counted(unsafe):
    job = unsafe.misbehave("brief", 30)
    assert unsafe.ok("result", "--wait", job) == "55\n"
    assert unsafe.status(job)["stats"]["cpu_seconds"] >= 1.45


def test_a_job_that_gives_no_counters_is_held_to_its_cpu_limit(unsafe, program):
    job = unsafe.submit("--time-limit=100", "--cpu-limit=1", program(UNSAFE), "--", 10, "burn", 30)
    assert "out of processor time" in unsafe.fails(1, "result", "--wait", job)
    assert unsafe.status(job)["stats"]["cpu_seconds"] < 20


def test_a_worker_that_is_killed_costs_only_its_work(make_cluster, program, switches):
    cluster = make_cluster(3, **switches)
    job = cluster.submit("--time-limit=100", program(SPARKS))
    wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 3, "the job to spread")
    members = cluster.members()
    victim = min({"node0", "node1", "node2"} - {cluster.status(job)["root"]})
    os.kill(*workers_of(members[victim]["pid"]), signal.SIGKILL)
    assert cluster.ok("result", "--wait", job) == f"{50 * (9227465 + 14930352)}\n"
    assert_loss_cost_little(cluster.status(job)["stats"], switches)
    assert cluster.members() == members
    assert f"the job's worker on {victim} was ended by signal 9" in cluster.ok("log", job)


def test_a_worker_that_is_stopped_from_outside_is_replaced(make_cluster):
    cluster = make_cluster(1)
    job = cluster.submit("--time-limit=100", *ENDLESS)
    worker, = wait_for(lambda: workers_of(cluster.members()["node0"]["pid"]), "a worker")
    os.kill(worker, signal.SIGSTOP)
    wait_for(lambda: "because its worker on node0 was stopped" in cluster.ok("log", job), "another run")
    assert not is_running(worker)


def test_a_node_ends_when_its_zygote_does(make_cluster):
    cluster = make_cluster(1)
    node = cluster.members()["node0"]["pid"]
    os.kill(*children_of(node), signal.SIGKILL)
    wait_for(lambda: not is_running(node), "the node to end")
    assert "the process that starts workers has died" in cluster.log("node0")


def test_workers_end_with_their_node(make_cluster):
    cluster = make_cluster(1)
    cluster.submit("--time-limit=100", *ENDLESS)
    node = cluster.members()["node0"]["pid"]
    family = wait_for(lambda: workers_of(node), "a worker") + children_of(node)
    cluster.kill("node0")
    wait_for(lambda: not any(map(is_running, family)), "the workers to end")


def holds(pid, secrets):
    """Heaps are left out: they are reserved by the terabyte."""
    spans = [(int(begin, 16), int(end, 16)) for begin, end in
             re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.M)]
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        parts = [os.pread(memory.fileno(), end - begin, begin) for begin, end in spans if end - begin < 64 << 20]
    return any(secret in part for part in parts for secret in secrets)


def test_a_worker_never_holds_the_key(make_cluster):
    cluster = make_cluster(1)
    cluster.submit("--time-limit=100", *ENDLESS)
    node = cluster.members()["node0"]["pid"]
    worker, = wait_for(lambda: workers_of(node), "a worker")
    key = tomllib.loads((cluster.folder / "cluster.toml").read_text())["key"]
    secrets = [key.encode(), bytes.fromhex(key)]
    try:
        assert holds(node, secrets)
    except PermissionError:
        machine_lacks("the right to read another process's memory")
    assert not holds(worker, secrets)


def refuse_filters():
    """As a kernel without seccomp does: prctl(PR_SET_SECCOMP) fails with EINVAL."""
    load, equals, give = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), (equals, 0, 3, 157), (load, 0, 0, 16), (equals, 0, 1, 22), (give, 0, 0, 0x50016),
             (give, 0, 0, 0x7fff0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def test_a_node_that_cannot_confine_its_workers_does_not_start(make_cluster, tmp_path):
    cluster = make_cluster(1)
    with cluster.start("node", "--single", "--data", tmp_path / "data", preexec_fn=refuse_filters) as node:
        try:
            error = node.communicate(timeout=30)[1].decode()
        finally:
            node.kill()
    assert node.returncode != 0 and "cannot run jobs in confined processes: the kernel refuses a seccomp" in error


def test_only_the_callers_own_programs_are_compiled_without_confinement(lazuli, program):
    with lazuli.start("eval", program("main = print 7\n"), preexec_fn=refuse_filters) as evaluation:
        assert evaluation.communicate(timeout=60)[0] == b"7\n"


def test_the_compiler_is_confined(make_cluster, program):
    cluster = make_cluster(1)
    replicas = [member["pid"] for member in cluster.members().values() if member["role"] == "replica"]
    text = "".join(f"f{n} x = if x > {n} then f{n + 1} (x - 1) else length (show x)\n" for n in range(3000))
    with cluster.start("run", program(f"{text}f3000 x = x\nmain = getContents >>= print . f0 . length\n")) as run:
        try:
            compiler = wait_for(lambda: [pid for one in replicas for pid in children_of(one)], "a compiler")[0]
            wait_for(lambda: "NoNewPrivs:\t1\nSeccomp:\t2" in Path(f"/proc/{compiler}/status").read_text(), "a filter")
        finally:
            run.kill()
