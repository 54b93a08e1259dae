"""Drives the `lazuli` program as a user would."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from programs import LAZULI, REPOSITORY

TIMEOUT_SECONDS = 180
EXAMPLES = REPOSITORY / "examples"
# Runs until it is stopped, on as many nodes as there are.
ENDLESS = [REPOSITORY / "bench/workloads/queens/Main.hs", "--", "24", "3"]
# For a cluster whose jobs never choose to go back to a snapshot, so that a test reaches the repairs.
REPAIRS_ONLY = {"LAZULI_SWITCHES": "-going_back"}


def wait_for(condition, what, seconds=60):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value


def crashes_in(logs):
    """The lines that tell of a worker's SIGSEGV, SIGBUS or the like, which a repair or a rollback would hide."""
    return [line for log in logs for line in log.read_text(errors="replace").splitlines()
            if re.search(r"the worker of job \w+ crashed with signal", line)]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def children_of(pid):
    try:
        return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()]
    except (FileNotFoundError, ProcessLookupError):
        return []


def workers_of(node):
    """The live processes in which a node's jobs run, by the node's id."""
    return [worker for zygote in children_of(node) for worker in children_of(zygote) if is_running(worker)]


def signal_workers(node, number):
    """Each leads a process group of its own. Returns how many there were."""
    workers = workers_of(node)
    for worker in workers:
        with suppress(ProcessLookupError):
            os.killpg(worker, number)
    return len(workers)


def family_of(pid):
    """It and its descendants."""
    return [pid, *(member for child in children_of(pid) for member in family_of(child))]


def metrics_at(address):
    """The lines of the page, or none while nothing listens."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as page:
            return set(page.read().decode().splitlines())
    except OSError:
        return set()


class Lazuli:
    """The program, with some extra environment."""

    def __init__(self, **environment):
        inherited = {name: value for name, value in os.environ.items() if name != "LAZULI_CLUSTER"}
        self.environment = inherited | {name: str(value) for name, value in environment.items()}

    def call(self, *words, input=b""):
        return subprocess.run([LAZULI, *map(str, words)], input=input, capture_output=True, env=self.environment,
                              timeout=TIMEOUT_SECONDS)

    def start(self, *words, **options):
        options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        return subprocess.Popen([LAZULI, *map(str, words)], env=self.environment, **options)

    def ok(self, *words, input=b""):
        """Returns the standard output of a command that must succeed."""
        done = self.call(*words, input=input)
        assert done.returncode == 0, done.stderr.decode(errors="replace")
        return done.stdout.decode()

    def fails(self, code, *words, input=b""):
        """Returns the message of a command that must exit with `code` and print no result."""
        done = self.call(*words, input=input)
        message = done.stderr.decode(errors="replace")
        assert (done.returncode, done.stdout) == (code, b""), message
        assert message
        return message

    def submit(self, *words, input=b""):
        return self.ok("submit", *words, input=input).strip()

    def status(self, job):
        """It adds `later_runs`: how often the job has had a new root, from `main` or from a snapshot."""
        status = json.loads(self.ok("status", "--json", job))
        status["stats"]["later_runs"] = status["stats"]["restarts"] + status["stats"].get("rollbacks", 0)
        return status

    def node_names(self):
        """None while the store is unavailable."""
        return sorted(node["name"] for node in json.loads(self.call("cluster", "nodes", "--json").stdout or "[]"))

    def wait_until_running(self, job):
        wait_for(lambda: self.status(job)["state"] == "running", "the job to run")


class Cluster(Lazuli):
    """A local cluster. Its members are named replica0..2 and node0, node1, ..."""

    def __init__(self, folder, **environment):
        super().__init__(LAZULI_CLUSTER=folder, **environment)
        self.folder = folder
        self.expects_crashes = str(LAZULI).endswith("-unsafe")

    def up(self, *options):
        self.ok("cluster", "up", self.folder, *options)

    def down(self):
        self.ok("cluster", "down", self.folder)
        assert self.expects_crashes or crashes_in(Path(self.folder).glob("logs/node*.log")) == []

    def members(self):
        return {member["name"]: member for member in json.loads(self.ok("cluster", "ps", self.folder, "--json"))}

    def signal(self, number, *names):
        members = self.members()
        for name in names:
            os.kill(members[name]["pid"], number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)

    def pause(self, *names):
        """With their workers, as when a machine stands still."""
        members = self.members()
        for name in names:
            os.kill(members[name]["pid"], signal.SIGSTOP)
            signal_workers(members[name]["pid"], signal.SIGSTOP)

    def resume(self, *names):
        members = self.members()
        for name in names:
            signal_workers(members[name]["pid"], signal.SIGCONT)
            os.kill(members[name]["pid"], signal.SIGCONT)

    def restart(self, name):
        """Does not wait for it."""
        self.up("--only", name)

    def worker_peak_bytes(self, name):
        """The most that any of a node's workers has held, once all have ended. It needs --log-level=debug."""
        wait_for(lambda: not workers_of(self.members()[name]["pid"]), "the workers to end")
        return max(map(int, re.findall(r"has held (\d+) kB at most", self.log(name)))) << 10

    def peak_bytes(self, name):
        """With the node's own peak. The program's pages are in both processes, and count once."""
        worker_bytes = self.worker_peak_bytes(name)
        kib = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{self.members()[name]['pid']}/status").read_text()))
        return worker_bytes + ((int(kib["VmHWM"]) - int(kib["RssFile"])) << 10)

    def log(self, name):
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")


def assert_loss_cost_little(stats, switches):
    """For a job that has lost one node or worker other than its root."""
    assert stats["restarts"] == 0
    assert stats["later_runs"] <= (0 if switches == REPAIRS_ONLY else 1)
