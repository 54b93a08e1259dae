"""Replicas, and machines that each have a loopback address and a folder of their own."""

import re
import shutil
import signal
import subprocess
from collections import Counter

from harness import wait_for
from replica_set import ReplicaSet
from stage import NotSetUp, setting_up

NEVER = {"LAZULI_SNAPSHOT_MILLISECONDS": "3600000"}
OFTEN = {"LAZULI_SNAPSHOT_MILLISECONDS": "200"}
ATTEMPTS = range(10)


class Fleet(ReplicaSet):
    """Machines are numbered from 1, and each is one node. Every part of a snapshot goes to a file."""

    def __init__(self, folder, environment):
        super().__init__(folder)
        self.environment |= {"LAZULI_SMALL_PART_BYTES": "1", "LAZULI_LOG": "debug"} | environment

    def address(self, machine):
        return f"{self.addresses[0].partition(':')[0]}:{7500 + machine}"

    def process(self, machine):
        return self.processes[f"m{machine}"]

    def log_of(self, machine):
        return self.log(f"m{machine}")

    def join(self, *machines, options=()):
        for machine in machines:
            self.launch(f"m{machine}", "node", "--single", "--threads=1", "--node-memory=256M", f"--name=m{machine}",
                        "--listen", self.address(machine), "--data", self.folder / f"m{machine}", *options)
        wait_for(lambda: {f"m{machine}" for machine in machines} <= set(self.node_names()), "the nodes to join")

    def kill(self, *machines):
        self.stop(*(f"m{machine}" for machine in machines), how=signal.SIGKILL)

    def give_notice(self, machine):
        self.process(machine).terminate()
        wait_for(lambda: "draining" in self.log_of(machine), "the node to drain")

    def await_end(self, *machines):
        wait_for(lambda: all(self.process(machine).poll() is not None for machine in machines), "the nodes to end")

    def snapshot_files(self, machine):
        return {path.name for path in (self.folder / f"m{machine}").glob("snapshots/*/*/*")}

    def root_of(self, job):
        return int(wait_for(lambda: self.status(job)["root"], "a root").removeprefix("m"))

    def count(self, job, counter):
        return self.status(job)["stats"].get(counter, 0)

    def bytes_sent(self):
        """By pairs of machines, from the first to the second, on the connections that are open."""
        machines = {process.pid: int(name[1:]) for name, process in self.processes.items() if str(name)[0] == "m"}
        listing = subprocess.run(["ss", "-tinpHO"], check=True, capture_output=True, text=True).stdout
        ends = {}
        for line in listing.splitlines():
            if (owner := re.search(r"pid=(\d+)", line)) and int(owner[1]) in machines:
                sent = re.search(r"bytes_sent:(\d+)", line)
                ends[tuple(line.split()[3:5])] = machines[int(owner[1])], int(sent[1]) if sent else 0
        pairs = Counter()
        for (near, far), (machine, sent) in ends.items():
            if (far, near) in ends:
                pairs[machine, ends[far, near][0]] += sent
        return pairs


def repeat(attempt):
    """On crowded cores an attempt can miss its trigger, or lose a node. One that gets to its verdict is enough."""
    misses = []
    for _ in ATTEMPTS:
        try:
            attempt()
        except NotSetUp as miss:
            misses.append(miss)
    if len(misses) == len(ATTEMPTS):
        raise misses[-1]


def on_fleets(**environment):
    """Repeats the test, each time with a new Fleet that has no machine yet."""
    def decorate(test):
        def attempt(folder):
            folder.mkdir()
            fleet = Fleet(folder, environment)
            try:
                with setting_up():
                    fleet.up(0, 1, 2)
                test(fleet)
            finally:
                fleet.stop(*fleet.processes, how=signal.SIGKILL)

        def run(tmp_path):
            def afresh():
                shutil.rmtree(tmp_path / "fleet", ignore_errors=True)
                attempt(tmp_path / "fleet")
            repeat(afresh)
        run.__doc__ = test.__doc__
        return run
    return decorate
