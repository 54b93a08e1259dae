"""One of a node's lesser processes is stopped, by a signal or a debugger, while the others run."""

import ctypes
import os
import signal
import threading
from contextlib import suppress

import pytest
from harness import children_of, is_running, wait_for, workers_of
from known_bugs import machine_lacks
from test_long_operations import SHORT_OPERATION, operations_on

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
PRODUCTS = """import Data.Bits
main = let a = bit 60000000 `div` 7 :: Integer in mapM_ (\\i -> print ((a + i) * a `mod` 11)) [1 ..]
"""


def stop(pid):
    os.kill(pid, signal.SIGSTOP)


def hold(pid):
    """As a debugger does: SIGCONT has no effect, and only death ends it."""
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        assert is_running(pid)
        machine_lacks("the right to trace another process")
    assert ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
    os.waitpid(pid, 0)

    def pass_on_death():
        with suppress(ChildProcessError):
            while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
                pass

    threading.Thread(target=pass_on_death, daemon=True).start()


def test_a_running_job_needs_nothing_from_the_zygote(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=2G")
    node = cluster.members()["node0"]["pid"]
    cluster.submit("--time-limit=150", program(PRODUCTS))
    worker, = wait_for(lambda: workers_of(node), "a worker")

    def has_begun_many():
        seen.update(os.listdir(f"/proc/{worker}/task"), children_of(worker))
        return len(seen) > 5

    zygote, = children_of(node)
    hold(zygote)
    try:
        seen = set()
        wait_for(lambda: not is_running(worker) or has_begun_many(), "operations to begin")
        assert is_running(worker) and "stuck" not in cluster.log("node0")
    finally:
        with suppress(ProcessLookupError):
            os.kill(zygote, signal.SIGKILL)


@pytest.mark.parametrize("fault", [stop, hold])
def test_a_node_continues_its_zygote_or_ends_and_its_jobs_lose_no_time(make_cluster, program, fault):
    cluster = make_cluster(1, "--node-memory=256M")
    node = cluster.members()["node0"]["pid"]
    source = program("main = print 7\n")
    assert cluster.ok("run", "--time-limit=100", source) == "7\n"
    fault(*children_of(node))
    job = cluster.submit("--time-limit=4", source)
    if fault is hold:
        wait_for(lambda: not is_running(node), "the node to end", seconds=30)
        cluster.restart("node0")
    else:
        wait_for(lambda: cluster.status(job)["state"] == "saved" or not is_running(node), "the job")
        assert is_running(node)
    assert cluster.ok("result", "--wait", job) == "7\n"


@pytest.mark.parametrize("fault", [stop, hold])
def test_a_long_operation_is_continued_or_done_again(make_cluster, program, fault):
    cluster = make_cluster(1, "--node-memory=1G", LAZULI_SNAPSHOT_MILLISECONDS=10**6)  # It has no other child.
    node = cluster.members()["node0"]["pid"]
    job = cluster.submit("--time-limit=100", program(SHORT_OPERATION))
    fault(wait_for(lambda: operations_on(node), "the operation to begin")[0])
    assert cluster.ok("result", "--wait", job) == "6\n"
    assert cluster.status(job)["stats"]["later_runs"] == 0
    assert ("the process of a long operation has died" in cluster.ok("log", job)) == (fault is hold)
