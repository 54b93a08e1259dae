#!/usr/bin/python3
"""Measures jobs on nodes that keep being replaced, as time over the clean run, and checks every answer.

examples:
  bench/churn.py tree minimise table
  bench/churn.py --short --scenes kill
  bench/churn.py heap:20000000:12:1:40 --nodes 4 --scenes notice --own-disks

Each run has a fresh cluster, with a core for each node, and as many run side by side as there are cores for. A lost
node has a successor at once, with an empty disk. Victims are drawn at random, the root too. Every answer is compared
with that of the clean run, and a run is given up after a multiple of that run's time.

Each run's line divides its seconds, by the nodes' logs: from a loss until the next run starts (`gap`), from then until
its snapshot is loaded (`load`), work that was thrown away (`lost`), the pauses for snapshots (`cuts`), and the rest.
"""

import argparse
import json
import os
import queue
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from contenders import Failure, call

BENCH = Path(__file__).resolve().parent
# The program, its arguments for about two minutes on eight nodes, and those for about 20 s on four.
WORKLOADS = {
    "tree": ("workloads/sat", "337 1418 1 30", "270 1150 1 24"),
    "minimise": ("workloads/tsp", "22 1", "20 1"),
    "table": ("tables/regroup", "even 4000000 150", "even 1000000 70"),
    "levels": ("tables/visited", "5 80", "5 12"),  # It keeps 135 MB for each copy, so it is shorter.
    "memo": ("memo/ones", "100000 34 105", "100000 34 24"),
    "array": ("workloads/memo", "20000 800 900000 200 1", "20000 800 200000 40 1"),
    "heap": ("workloads/bigheap", "67000000 12 1 39", "20000000 12 1 12"),
    "rounds": ("blind/kemeny", "50 15 1 8", "50 15 1 2"),
}
SCENES = {
    "kill": "a node is killed and replaced, again and again",
    "notice": "the same with SIGTERM",
    "third": "a third of the nodes are killed at once, and replaced",
    "off": "no fault and no snapshots; its column has the clean run's time over this one's",
}
THIRD_AT_S = 60
POLL_S = 0.1


@dataclass(frozen=True)
class Run:
    seconds: float
    answer: str | None  # Unless it was given up.
    faults: int
    stats: dict[str, Any]


def free_addresses(count: int) -> list[str]:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    return addresses


def account(folder: Path) -> dict[str, float]:
    """The seconds that faults and snapshots have visibly cost a job."""
    events = sorted((datetime.fromisoformat(line.split()[0]).timestamp(), line)
                    for log in [*folder.glob("node*.log"), *folder.glob("faults.log")]
                    for line in log.read_text().splitlines() if line[:4].isdigit())
    costs = dict.fromkeys(["gap", "load", "lost", "cuts"], 0.0)
    started = saved = cut = fault = pause = pauses = 0.0
    for when, line in events:
        if "starting job" in line:
            if started:
                costs["lost"] += max(0, fault - saved)
                costs["gap"] += when - max(fault, saved)
            started = saved = when
            pause = pauses = 0
        elif "the snapshot has been loaded" in line:
            costs["load"] += when - started
            saved = when
        elif "a cut begins" in line:
            cut = when
            pauses, pause = pauses + pause, 0
        elif found := re.search("paused_s=([0-9.]+)", line):
            pause = max(pause, float(found[1]))
        elif "a sound snapshot" in line:
            saved = cut
            costs["cuts"] += pauses
            pauses = 0
        elif "is sent" in line:
            fault = when
    costs["cuts"] += pauses + pause
    return costs


class Site:
    """Three replicas, and nodes that each have an address, a folder and a core of their own."""

    def __init__(self, options: argparse.Namespace, folder: Path, cores: list[int], scene: str) -> None:
        self.options = options
        self.folder = folder
        self.cores = cores
        self.environment = os.environ | ({"LAZULI_SNAPSHOT_MILLISECONDS": "100000000"} if scene == "off" else {})
        self.cluster = f"--cluster={folder}/cluster/cluster.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes = [""] * len(cores)

    def ask(self, *words: str | Path) -> str:
        return call([self.options.lazuli, words[0], self.cluster, *words[1:]]).stdout

    def spawn(self, name: str, cores: list[int], words: list[str]) -> None:
        command = ["taskset", "-c", ",".join(map(str, cores)), self.options.lazuli, *words, self.cluster,
                   f"--name={name}", f"--data={self.folder / name}", "--log-level=debug"]
        with open(self.folder / f"{name}.log", "wb") as log:
            self.processes[name] = subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL,
                                                    stdout=log, stderr=log)

    def add_node(self, slot: int) -> None:
        number = len(self.processes)
        self.nodes[slot] = f"node{number}"
        shared = [] if self.options.own_disks else [f"--snapshots={self.folder}/snapshots"]
        self.spawn(self.nodes[slot], [self.cores[slot]],
                   ["node", "--single", "--threads=1", f"--node-memory={self.options.node_memory}",
                    f"--listen=127.1.{number // 200}.{number % 200 + 1}:0", *shared])

    def start(self) -> None:
        (self.folder / "snapshots").mkdir()
        addresses = free_addresses(3)
        call([self.options.lazuli, "cluster", "init", self.folder / "cluster", "--replicas=" + ",".join(addresses)])
        for index, address in enumerate(addresses):
            self.spawn(f"replica{index}", self.cores, ["replica", f"--listen={address}"])
        for slot in range(len(self.cores)):
            self.add_node(slot)
        deadline = time.monotonic() + 60
        listing = [self.options.lazuli, "cluster", "nodes", "--json", self.cluster]
        while len(json.loads(subprocess.run(listing, capture_output=True).stdout or "[]")) < len(self.cores):
            if time.monotonic() > deadline:
                raise Failure("the nodes did not join")
            time.sleep(POLL_S)

    def replace(self, slots: list[int], number: int) -> None:
        for slot in slots:
            self.processes[self.nodes[slot]].send_signal(number)
            with open(self.folder / "faults.log", "a") as log:
                print(datetime.now(UTC).isoformat(timespec="milliseconds"), self.nodes[slot], "is sent",
                      signal.Signals(number).name, file=log)
        for slot in slots:
            self.add_node(slot)

    def wipe_dead_disks(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                shutil.rmtree(self.folder / name, ignore_errors=True)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        if self.options.logs:
            shutil.copytree(self.folder, self.options.logs / self.folder.name,
                            ignore=lambda _, names: [name for name in names if not name.endswith(".log")])

    def run(self, main: Path, args: list[str], scene: str, clean: "Future[Run] | None") -> Run:
        options = self.options
        chance = random.Random(f"{options.seed} {main}")
        job = self.ask("submit", f"--time-limit={options.timeout}", main, "--", *args).strip()
        start = time.monotonic()

        def gap_s() -> float:
            return chance.expovariate(1 / options.every) if options.irregular else float(options.every)

        next_fault_s = gap_s() if scene in ("kill", "notice") else options.third_at if scene == "third" else 1e9
        faults = 0
        with subprocess.Popen([options.lazuli, "status", "--wait", self.cluster, job], stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as waiter:
            while waiter.poll() is None:
                seconds = time.monotonic() - start
                is_late = clean is not None and clean.done() and seconds > options.patience * clean.result().seconds
                if is_late or seconds > options.timeout or time.monotonic() > options.deadline:
                    waiter.kill()
                elif seconds >= next_fault_s:
                    count = round(len(self.nodes) / 3) if scene == "third" else 1
                    self.replace(chance.sample(range(len(self.nodes)), count),
                                 signal.SIGTERM if scene == "notice" else signal.SIGKILL)
                    faults += 1
                    next_fault_s += 1e9 if scene == "third" else gap_s()
                self.wipe_dead_disks()
                time.sleep(POLL_S)
        seconds = time.monotonic() - start
        status = json.loads(subprocess.run([options.lazuli, "status", "--json", self.cluster, job],
                                           capture_output=True).stdout)
        if status["state"] == "failed" and seconds < options.timeout:
            return Run(seconds, f"failed: {status['error']}", faults, status["stats"])
        return Run(seconds, self.ask("result", job) if status["state"] == "saved" else None, faults, status["stats"])


def measure(options: argparse.Namespace, places: "queue.Queue[list[int]]", workload: str, scene: str,
            clean: "Future[Run] | None") -> Run:
    name, *args = workload.split(":")
    folder, long, short = WORKLOADS[name]
    cores = places.get()
    with tempfile.TemporaryDirectory(prefix=f"{name}-{scene}-") as scratch:
        site = Site(options, Path(scratch), cores, scene)
        try:
            site.start()
            run = site.run(BENCH / folder / "Main.hs", args or (short if options.short else long).split(), scene, clean)
        finally:
            site.stop()
            places.put(cores)
        costs = account(site.folder)
    costs["rest"] = run.seconds - sum(costs.values())
    shares = " + ".join(f"{key} {seconds:.1f}" for key, seconds in costs.items())
    counters = " ".join(f"{key}={run.stats.get(key, 0):.0f}" for key in ("rollbacks", "restarts", "cpu_seconds"))
    print(f"{name} {scene}: {run.seconds:.1f} s = {shares}; faults={run.faults} {counters} "
          f"peak_MB={run.stats.get('peak_live_bytes', 0) / 1e6:.0f}", flush=True)
    return run


def cell(scene: str, run: Run, clean: Run) -> str:
    if clean.answer is None:
        return "?"
    if run.answer is None:
        return f">{run.seconds / clean.seconds:.2f}"
    if run.answer != clean.answer:
        return "WRONG"
    if scene == "off":
        return f"{clean.seconds / run.seconds:.3f}"
    return f"{run.seconds / clean.seconds:.2f} ({run.faults})"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS), metavar="NAME[:ARG...]",
                        help=", ".join(WORKLOADS))
    parser.add_argument("--scenes", nargs="*", choices=SCENES, default=list(SCENES),
                        help="; ".join(f"{name}: {text}" for name, text in SCENES.items()))
    parser.add_argument("--short", action="store_true", help="jobs of 20 s on four nodes, with a fault every 2 s")
    parser.add_argument("--nodes", type=int, help="8, or 4 with --short")
    parser.add_argument("--every", type=float, metavar="SECONDS", help="15, or 2 with --short")
    parser.add_argument("--irregular", action="store_true", help="faults come at random, so far apart in the mean")
    parser.add_argument("--third-at", type=float, metavar="SECONDS", help=f"{THIRD_AT_S}, or 10 with --short")
    parser.add_argument("--patience", type=float, metavar="TIMES", help="2, or 4 with --short")
    parser.add_argument("--own-disks", action="store_true", help="give the nodes no shared folder for snapshots")
    parser.add_argument("--node-memory", default="3G", metavar="SIZE")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=400, metavar="SECONDS", help="for each run")
    parser.add_argument("--budget", type=float, default=800, metavar="SECONDS", help="for all runs together")
    parser.add_argument("--logs", type=Path, metavar="DIR", help="keep debug logs and the faults' times there")
    parser.add_argument("--lazuli", type=Path, default=BENCH.parent / "build/bin/lazuli")
    options = parser.parse_args()
    for name, long, short in (("nodes", 8, 4), ("every", 15, 2), ("third_at", THIRD_AT_S, 10), ("patience", 2, 4)):
        setattr(options, name, getattr(options, name) or (short if options.short else long))
    options.deadline = time.monotonic() + options.budget
    if any(workload.split(":")[0] not in WORKLOADS for workload in options.workloads):
        parser.error(f"the workloads are {', '.join(WORKLOADS)}")
    if not 2 <= options.nodes <= len(os.sched_getaffinity(0)):
        parser.error("it takes two nodes or more, and a core for each")
    return options


def main() -> None:
    options = parse_options()

    def stop_soon(*_: object) -> None:
        options.deadline = 0

    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, stop_soon)
    cores = sorted(os.sched_getaffinity(0))
    places: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - options.nodes + 1, options.nodes):
        places.put(cores[first:first + options.nodes])
    with ThreadPoolExecutor(places.qsize()) as pool:
        cleans = {name: pool.submit(measure, options, places, name, "clean", None) for name in options.workloads}
        runs = {(name, scene): pool.submit(measure, options, places, name, scene, cleans[name])
                for scene in options.scenes for name in options.workloads}
    print("Time over the clean run, with the number of faults. `>` is unfinished.")
    print(" | ".join(["| Job", "Clean, s", "In snapshots", *options.scenes]) + " |")
    print("| --- " * (3 + len(options.scenes)) + "|")
    is_wrong = False
    for name, future in cleans.items():
        clean = future.result()
        cells = [cell(scene, runs[name, scene].result(), clean) for scene in options.scenes]
        is_wrong = is_wrong or "WRONG" in cells or (clean.answer or "").startswith("failed: ")
        share = clean.stats.get("snapshot_seconds", 0) / clean.seconds
        print(" | ".join([f"| {name}", f"{clean.seconds:.1f}", f"{share:.1%}", *cells]) + " |")
    if is_wrong:
        raise Failure("a job failed, or its answers differ")


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
