"""A refused system call costs the one thing that asked for it."""

import os
import resource
import signal

import pytest
from harness import children_of, wait_for
from replica_set import replica_set
from stage import Faults, comes_true, setting_up, state_of


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path / "replicas") as made:
        yield made


def test_a_node_works_under_a_limit_on_the_size_of_files(replicas, program, tmp_path):
    replicas.stop("node")
    replicas.launch("node", "node", "--single", "--threads=1", "--node-memory=200M", "--data", tmp_path / "limited",
                    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (16384, 16384)))
    with setting_up():
        job = replicas.submit("--time-limit=60", program('import Text.Printf\nmain = printf "%f" (1.5 :: Double)\n'))
    node = replicas.processes["node"]
    comes_true(lambda: node.poll() is not None or state_of(replicas, job) == "saved", seconds=60)
    assert (node.poll(), state_of(replicas, job)) == (None, "saved")


def test_lazuli_node_outlives_a_fork_that_fails(replicas, tmp_path):
    faults = Faults(tmp_path)
    replicas.stop("node")
    replicas.environment |= faults.environment
    replicas.launch("parent", "node", "--nodes=3", "--threads=1", "--node-memory=100M", "--listen=127.0.0.1:0",
                    "--data", tmp_path / "nodes")
    parent = replicas.processes["parent"]
    with setting_up():
        wait_for(lambda: len(replicas.node_names()) == 3, "the nodes to join")
    with faults.having("no-fork"):
        os.kill(children_of(parent.pid)[0], signal.SIGKILL)
        assert not comes_true(lambda: parent.poll() is not None, seconds=3)
    assert comes_true(lambda: len(children_of(parent.pid)) == 3, seconds=60)


@pytest.mark.parametrize("fault", ["no-fork-in-worker", "no-thread-in-worker"])
def test_a_long_operation_needs_no_process_or_thread(make_cluster, program, tmp_path, fault):
    faults = Faults(tmp_path)
    cluster = make_cluster(1, "--node-memory=1G", **faults.environment)
    cluster.environment.pop("LD_PRELOAD")
    source = program("import System.Environment\nmain = do\n  [n] <- map read <$> getArgs\n"
                     "  print (gcd (6 * 3 ^ (n :: Int)) (6 * 3 ^ n + 6) :: Integer)\n")
    assert cluster.ok("run", "--time-limit=100", source, "--", 1) == "6\n"
    with faults.having(fault):
        assert cluster.ok("run", "--time-limit=100", source, "--", 30_000_000) == "6\n"


def test_a_job_waits_for_a_process_that_the_system_refuses(make_cluster, program, tmp_path):
    faults = Faults(tmp_path)
    cluster = make_cluster(1, **faults.environment)
    cluster.environment.pop("LD_PRELOAD")
    source = program("main = print 6\n")
    cluster.ok("run", source)
    with faults.having("no-fork"):
        job = cluster.submit("--time-limit=100", source)
        wait_for(lambda: f"the worker of job {job} could not start" in cluster.log("node0"), "a refusal")
    assert cluster.ok("result", "--wait", job) == "6\n"


def test_a_node_that_can_map_no_code_says_so_and_takes_no_job(replicas, tmp_path):
    faults = Faults(tmp_path)
    replicas.stop("node")
    replicas.environment |= faults.environment
    with faults.having("no-code"):
        replicas.node()
        wait_for(lambda: replicas.processes["node"].poll() is not None or "joined" in replicas.log("node"), "the node")
    assert replicas.processes["node"].poll() == 1
    assert "cannot reserve the addresses for code" in replicas.log("node")
