"""What the tests of open bugs share. Only the bug itself may fail such a test by an assertion."""

import functools
import inspect
import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from harness import wait_for
from history import History
from known_bugs import machine_lacks
from lab import ISOLATE, Lab

PROGRAMS = Path(__file__).with_name("programs")
JOB = PROGRAMS / "Job.hs"
HOLD = PROGRAMS / "Hold.hs"
ENDLESS = [JOB, "--", "spin", 10**9, "t"]
SHORT = [JOB, "--", "spin", 1, "t"]
BUG = 3


class NotSetUp(Exception):
    pass


@contextmanager
def setting_up():
    """A failed assertion in here fails even a test that is expected to fail."""
    try:
        yield
    except AssertionError as problem:
        raise NotSetUp(problem) from problem


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def state_of(cluster, job):
    return cluster.status(job)["state"]


def has_ended(cluster, job):
    return state_of(cluster, job) not in ("queued", "running")


def final_status(cluster, job):
    """The job has a time limit."""
    wait_for(lambda: has_ended(cluster, job), "the job to end", seconds=150)
    return cluster.status(job)


def assert_as_under_eval(cluster, job, command):
    status = final_status(cluster, job)
    assert (status["state"], status["error"]) == ("saved", None)
    assert cluster.ok("result", job) == cluster.ok("eval", "--memory=1G", *command)
    return status


def run_as_under_eval(cluster, name, *arguments, options=(), seconds=30):
    """Returns the job's status."""
    command = [PROGRAMS / f"{name}.hs", "--", *arguments]
    return assert_as_under_eval(cluster, cluster.submit(f"--time-limit={seconds}", *options, *command), command)


def add_nodes(replicas, name, count, threads, memory, *options):
    replicas.launch(name, "node", f"--nodes={count}", f"--threads={threads}", f"--node-memory={memory}",
                    f"--name={name}", "--listen=127.0.0.1:0", "--data", replicas.folder / name, *options)
    wait_for(lambda: sum(each.startswith(f"{name}-") for each in replicas.node_names()) == count, "the nodes to join")


class Faults:
    """Those of faults.c, for the processes that have `environment`."""

    def __init__(self, folder):
        self.folder = folder / "faults"
        self.folder.mkdir()
        library = self.folder / "faults.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("faults.c")], check=True)
        self.environment = {"LD_PRELOAD": str(library), "FAULTS": str(self.folder)}

    @contextmanager
    def having(self, fault):
        (self.folder / fault).touch()
        try:
            yield
        finally:
            (self.folder / fault).unlink()


def in_lab(nodes, disk_mb=None):
    """Runs the test in namespaces of its own, with a Lab of which nothing is started yet."""
    def decorate(test):
        if os.environ.get("IN_LAB"):
            # A mark takes what has no name for its own argument, and the test would then not run.
            return functools.wraps(test)(lambda: run_inside(test, nodes, disk_mb))

        def run(tmp_path):
            if subprocess.run([*ISOLATE, "true"], capture_output=True).returncode != 0:
                machine_lacks("namespaces")
            module = Path(inspect.getfile(test)).stem
            done = subprocess.run([*ISOLATE, sys.executable, "-c", f"import {module}; {module}.{test.__name__}()"],
                                  env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "IN_LAB": str(tmp_path)},
                                  capture_output=True, text=True, timeout=600)
            assert done.returncode != BUG, done.stderr
            if done.returncode != 0:
                raise RuntimeError(done.stderr)
        return run
    return decorate


def run_inside(test, nodes, disk_mb):
    folder = Path(os.environ["IN_LAB"])
    try:
        with setting_up():
            lab = Lab(folder, nodes, ["1"], "256M", History(folder / "history.jsonl"))
            for replica in lab.replicas if disk_mb else []:
                replica.resize_disk(disk_mb << 20)
        test(lab)
    except AssertionError:
        sys.excepthook(*sys.exc_info())
        sys.exit(BUG)


def start(lab):
    for member in lab.members:
        member.start()
    wait_for(lab.is_whole, "the cluster to start")


def separate(lab, some, others, verdict="drop"):
    hosts = [[getattr(member, "host", member) for member in side] for side in (some, others)]
    lab.cut(*hosts, verdict)
    lab.cut(*reversed(hosts), verdict)
