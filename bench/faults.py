#!/usr/bin/python3
"""Measures the time that each kind of failure adds to a job on a local cluster, and checks every answer.

examples:
  bench/faults.py queens sat --size large --nodes 16
  bench/faults.py bigheap --faults tenth --size large

Each round is one clean run and then one run for each fault, so that drift in the machine affects all alike. The
fault comes at 70% of that round's clean time. Its victims stay away until the job ends, except after `everything`.
`churn` takes every node in turn, in a random order, for as long as the job runs. `turnover` is spread over the first
70%. A node that is replaced has a successor at once, with an empty disk.
"""

import argparse
import itertools
import json
import math
import os
import random
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path
from typing import Any

import catalogue
from contenders import Case, Cluster, Failure, Layout, Sample, call, local_cluster, of_family

FAULTS = {
    "kill": "One node killed",
    "pause": "One node paused",
    "tenth": "A tenth of the nodes killed",
    "root": "The root killed",
    "everything": "Every process killed and started again",
    "churn": "A node killed and started again every 2 s",
    "replaced": "The root killed and replaced",
    "wiped": "Every node killed and replaced",
    "drained": "Every node drained and replaced",
    "resumed": "Cancelled and resumed",
    "turnover": "The root drained and replaced ten times",
}
TURNS = 10
CHURN_INTERVAL_S = 2
MOMENT = 0.7
# A clean run, and the run with a fault from the same round.
Pair = tuple[Sample, Sample]


class Saboteur:
    def __init__(self, lazuli: Path, folder: Path) -> None:
        self.lazuli = lazuli
        self.folder = folder
        self.cluster = Cluster("", lazuli, folder)
        self.chance = random.Random(1)

    def ask(self, *words: str | Path) -> Any:
        return json.loads(call([self.lazuli, *words, "--json"]).stdout)

    def members(self) -> list[dict[str, Any]]:
        return list(self.ask("cluster", "ps", self.folder))

    def victims(self, fault: str) -> list[int]:
        members = self.members()
        if fault == "everything":
            return [member["pid"] for member in members]
        root = self.ask("jobs", f"--cluster={self.folder}")[-1]["root"]
        nodes = {member["name"]: member["pid"] for member in members if member["role"] == "node"}
        if fault == "root":
            return [nodes[root]]
        count = math.ceil(len(nodes) / 10) if fault == "tenth" else 1
        return self.chance.sample([pid for name, pid in nodes.items() if name != root], count)

    def restart(self, killed: list[int], wiped: Sequence[str] = ()) -> None:
        while any(member["pid"] in killed for member in self.members()):
            time.sleep(0.002)
        for name in wiped:
            shutil.rmtree(self.folder / "data" / name)
        call([self.lazuli, "cluster", "up", self.folder])

    def churn(self, run: Future[Sample]) -> Sample:
        names = [member["name"] for member in self.members() if member["role"] == "node"]
        self.chance.shuffle(names)
        start = time.monotonic()
        for turn, name in enumerate(itertools.cycle(names), 1):
            if wait([run], start + turn * CHURN_INTERVAL_S - time.monotonic()).done:
                break
            victims = [member["pid"] for member in self.members() if member["name"] == name]
            send(victims, signal.SIGKILL)
            self.restart(victims)
        return run.result()

    def replace(self, number: int, only_root: bool) -> None:
        root = self.ask("jobs", self.cluster.option)[-1]["root"]
        nodes = [one for one in self.members() if one["role"] == "node" and (one["name"] == root or not only_root)]
        pids = [node["pid"] for node in nodes]
        send(pids, number)
        self.restart(pids, [node["name"] for node in nodes])

    def roll_back(self, case: Case, fault: str, delay_s: float) -> Sample | None:
        start = time.monotonic()
        size = case.workload.sizes[case.size]
        job = call([self.lazuli, "submit", *self.cluster.command(case)[2:]], stdin=size.stdin).stdout.strip()
        turns = TURNS if fault == "turnover" else 1
        for _ in range(turns):
            time.sleep(delay_s / turns)
            if self.ask("status", self.cluster.option, job)["state"] == "saved":
                return None
            if fault == "resumed":
                call([self.lazuli, "cancel", self.cluster.option, job])
                limit = f"--time-limit={case.timeout_s}"
                job = call([self.lazuli, "resume", self.cluster.option, limit, job]).stdout.strip()
            else:
                number = signal.SIGKILL if fault in ("replaced", "wiped") else signal.SIGTERM
                self.replace(number, only_root=fault in ("replaced", "turnover"))
        case.time([self.lazuli, "result", "--wait", self.cluster.option, job])
        return Sample(time.monotonic() - start, self.ask("status", self.cluster.option, job)["stats"])

    def measure(self, case: Case, fault: str, delay_s: float) -> Sample | None:
        """Gives nothing if the job ended before the fault was due."""
        if fault in ("replaced", "wiped", "drained", "resumed", "turnover"):
            return self.roll_back(case, fault, delay_s)
        with ThreadPoolExecutor(1) as pool:
            due = time.monotonic() + delay_s
            run = pool.submit(self.cluster.measure, case)
            if fault == "churn":
                return self.churn(run)
            time.sleep(delay_s / 2)
            victims = self.victims(fault)
            time.sleep(max(0.0, due - time.monotonic()))
            if run.done():
                run.result()
                return None
            if fault == "pause":
                victims = [int(text.split()[0]) for pid in victims for text in of_family(pid, "stat")]
            send(victims, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
            if fault == "everything":
                self.restart(victims)
            try:
                return run.result()
            finally:
                if fault == "pause":
                    send(victims, signal.SIGCONT)
                elif fault != "everything":
                    self.restart(victims)

    def learn_answer(self, case: Case, args: list[str]) -> Sample:
        """Gives the case these arguments, and the answer of a clean run."""
        self.cluster.prepare(case)
        sizes = case.workload.sizes
        sizes[case.size] = replace(sizes["small"], args=args)
        start = time.monotonic()
        done = call(self.cluster.command(case), case.timeout_s, sizes[case.size].stdin)
        sizes[case.size] = replace(sizes[case.size], expected=done.stdout)
        seconds = time.monotonic() - start
        return Sample(seconds, self.ask("status", self.cluster.option, done.stderr.split()[-1])["stats"])

    def rounds(self, case: Case, faults: list[str], runs: int, first: Sample | None) -> dict[str, list[Pair]]:
        pairs: dict[str, list[Pair]] = {fault: [] for fault in faults}
        self.cluster.prepare(case)
        while wanted := [fault for fault in faults if len(pairs[fault]) < runs]:
            clean, first = first or self.cluster.measure(case), None
            for fault in wanted:
                if sample := self.measure(case, fault, MOMENT * clean.seconds):
                    pairs[fault].append((clean, sample))
        return pairs


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        os.kill(pid, number)


def row(name: str, fault: str, pairs: list[Pair]) -> str:
    cleans = [clean.seconds for clean, _ in pairs]
    added_s = [faulty.seconds - clean.seconds for clean, faulty in pairs]
    shares = [seconds / clean for seconds, clean in zip(added_s, cleans)]
    restarts = max(faulty.details["restarts"] + faulty.details.get("rollbacks", 0) for _, faulty in pairs)
    spent = statistics.median(clean.details.get("snapshot_seconds", 0) / clean.seconds for clean, _ in pairs)
    return (f"| `{name}` | {FAULTS[fault]} | {statistics.median(cleans):.1f} ({min(cleans):.1f} to {max(cleans):.1f}) "
            f"| {statistics.median(added_s):.1f} | {statistics.median(shares):.0%} | {max(shares):.0%} | {restarts} "
            f"| {spent:.1%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    known = catalogue.workloads()
    known |= {f"tables/{name}": one for name, one in catalogue.workloads(catalogue.FOLDER.parent / "tables").items()}
    parser.add_argument("workloads", nargs="+", type=lambda text: text.split(":"), metavar="WORKLOAD[:ARG...]",
                        help="with arguments, the answer to expect is that of a first run")
    parser.add_argument("--size", choices=catalogue.SIZES, default="huge")
    parser.add_argument("--nodes", type=Layout.parse, default=Layout(len(os.sched_getaffinity(0))),
                        metavar="N", help="8, or 4x8 for 4 nodes of 8 threads")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--timeout", type=float, default=900, metavar="SECONDS", help="for each run")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    parser.add_argument("--link-round-trip", default="0", metavar="MS")
    parser.add_argument("--link-rate", default="0", metavar="MB/S")
    parser.add_argument("--node-memory", metavar="SIZE")
    parser.add_argument("--partners", action="store_true", help="give the nodes no shared folder for snapshots")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    needs_others = options.faults != ["everything"]
    lacks_size = any(name not in known or not (args or options.size in known[name].sizes)
                     for name, *args in options.workloads)
    if (needs_others and options.nodes.nodes < 2) or lacks_size:
        parser.error(f"it takes two nodes or more, and workloads that have the size {options.size}")
    print("| Workload | Fault | Clean, s (range) | Added, s | Added, median | Added, worst | Most later runs "
          "| Snapshots of a clean run |")
    print("| --- " * 8 + "|")
    more = [f"--link-round-trip={options.link_round_trip}", f"--link-rate={options.link_rate}"]
    more += [f"--node-memory={options.node_memory}"] if options.node_memory else []
    more += ["--snapshots="] if options.partners else []
    with tempfile.TemporaryDirectory() as scratch, local_cluster(options.lazuli, Path(scratch), options.nodes, more):
        saboteur = Saboteur(options.lazuli, Path(scratch))
        for name, *args in options.workloads:
            case = Case(known[name], options.size, options.timeout)
            first = saboteur.learn_answer(case, args) if args else None
            for fault, pairs in saboteur.rounds(case, options.faults, options.runs, first).items():
                print(row(name, fault, pairs), flush=True)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
