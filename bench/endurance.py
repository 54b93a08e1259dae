#!/usr/bin/python3
"""Keeps a cluster busy with long jobs while something else makes its machines fail.

    bench/endurance.py --cluster lab --minutes 5 --save clean.json       # without faults
    bench/endurance.py --cluster lab --minutes 30 --against clean.json   # with them

It runs the workloads in turn, for whole rounds, and checks every answer. It prints a line for each job, and then the
times beside the clean ones and each node's memory over time. It exits with 1 if a job failed or was wrong, and stops
early on SIGINT or SIGTERM. Run it on a machine that does not fail.
"""

import argparse
import json
import signal
import statistics
import subprocess
import sys
import threading
import time
import uuid
from collections import defaultdict
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

import catalogue
from contenders import Case, Cluster, Failure, call

WORKLOADS = ["queens:huge", "share-rounds:large", "sat:huge", "memo:large", "prover:huge", "visited:medium",
             "semigroups:huge", "bigheap:huge"]
# The store is unavailable, or the outcome is unknown. The same --id then names the same job.
WORTH_REPEATING = (69, 75)
SAMPLE_INTERVAL_S = 2
PERIODS = 6


@dataclass(frozen=True)
class Run:
    workload: str
    start_s: float
    seconds: float
    error: str | None
    refusals: int
    restarts: int = 0
    repairs: int = 0


@dataclass(frozen=True)
class Reading:
    at_s: float
    node: str
    resident_bytes: int


class Endurance:
    def __init__(self, lazuli: Path, cluster: Path) -> None:
        self.cluster = Cluster("", lazuli, cluster)
        self.start = time.monotonic()
        self.runs: list[Run] = []
        self.readings: list[Reading] = []

    def age_s(self) -> float:
        return time.monotonic() - self.start

    def ask(self, *words: str) -> str:
        return call([self.cluster.lazuli, *words, self.cluster.option, "--json"], 20).stdout

    def watch_memory(self) -> None:
        while True:
            with suppress(Failure):
                self.readings += [Reading(self.age_s(), node["name"], node["resident_bytes"])
                                  for node in json.loads(self.ask("cluster", "nodes"))]
            time.sleep(SAMPLE_INTERVAL_S)

    def run(self, name: str, case: Case) -> Run:
        key = uuid.uuid4().hex
        lazuli, verb, *rest = self.cluster.command(case)
        start_s = self.age_s()
        refusals = 0
        while True:
            done = subprocess.run([lazuli, verb, "--quiet", f"--id={key}", "--label=endurance", *rest],
                                  stdin=subprocess.DEVNULL, capture_output=True, text=True)
            seconds = self.age_s() - start_s
            if done.returncode not in WORTH_REPEATING or seconds > case.timeout_s:
                break
            refusals += 1
            time.sleep(0.5)
        error = None
        if done.returncode != 0:
            error = f"exit code {done.returncode} with --id {key}: {done.stderr.strip()[-300:]}"
        elif done.stdout != case.workload.sizes[case.size].expected:
            error = f"WRONG ANSWER with --id {key}: {done.stdout[:200]!r}"
        stats = {}
        with suppress(Failure):
            stats = json.loads(self.ask("status", key))["stats"]
        restarts = stats.get("restarts", 0) + stats.get("rollbacks", 0)
        return Run(name, start_s, seconds, error, refusals, restarts, stats.get("repairs", 0))

    def endure(self, cases: dict[str, Case], seconds: float) -> None:
        threading.Thread(target=self.watch_memory, daemon=True).start()
        while not self.runs or self.age_s() < seconds:
            for name, case in cases.items():
                run = self.run(name, case)
                self.runs.append(run)
                print(f"{run.start_s:6.0f} s  {name}: {run.seconds:.1f} s, {run.restarts} restarts, {run.repairs} "
                      f"repairs, {run.refusals} refusals, {run.error or 'right'}", flush=True)


def times_by_workload(runs: list[Run]) -> dict[str, list[float]]:
    times = defaultdict(list)
    for run in runs:
        if run.error is None:
            times[run.workload].append(run.seconds)
    return times


def print_times(runs: list[Run], clean_runs: list[Run]) -> None:
    """The mean counts, since most runs meet no fault and the median would hide the rest."""
    clean = {name: statistics.mean(times) for name, times in times_by_workload(clean_runs).items()}
    print("\n| Workload | Right runs | Mean, s | Worst, s | Clean mean, s | Added |\n" + "| --- " * 6 + "|")
    taken_s = due_s = 0.0
    for name, times in times_by_workload(runs).items():
        mean = statistics.mean(times)
        against = f"{clean[name]:.1f} | {mean / clean[name] - 1:.0%}" if name in clean else "|"
        print(f"| `{name}` | {len(times)} | {mean:.1f} | {max(times):.1f} | {against} |")
        if name in clean:
            taken_s += sum(times)
            due_s += clean[name] * len(times)
    if due_s > 0:
        print(f"\nIn all {taken_s:.0f} s, against {due_s:.0f} s clean: {taken_s / due_s - 1:.0%} more")


def print_memory(readings: list[Reading], seconds: float) -> None:
    """A leak raises the least reading of each period. The most depends on the jobs."""
    periods: dict[str, list[list[int]]] = defaultdict(lambda: [[] for _ in range(PERIODS)])
    for reading in readings:
        periods[reading.node][min(int(PERIODS * reading.at_s / seconds), PERIODS - 1)].append(reading.resident_bytes)
    ends = " | ".join(f"To {seconds * (i + 1) / PERIODS:.0f} s" for i in range(PERIODS))
    print(f"\n| Resident MB: least, most | {ends} |\n" + "| --- " * (PERIODS + 1) + "|")
    for node, row in sorted(periods.items()):
        cells = [f"{min(sizes) / 1e6:.0f}, {max(sizes) / 1e6:.0f}" if sizes else "" for sizes in row]
        print(f"| {node} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="*", default=WORKLOADS, metavar="WORKLOAD:SIZE")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--minutes", type=float, default=30, help="no round begins after this")
    parser.add_argument("--save", type=Path, metavar="FILE", help="write every time and reading here")
    parser.add_argument("--against", type=Path, metavar="FILE", help="what a run without faults saved")
    parser.add_argument("--timeout", type=float, default=300, metavar="SECONDS", help="for each job")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_intermixed_args()
    known = {f"{name}:{size}": Case(workload, size, options.timeout)
             for name, workload in catalogue.workloads().items() for size in workload.sizes}
    if unknown := set(options.workloads) - set(known):
        parser.error(f"there is no WORKLOAD:SIZE {', '.join(sorted(unknown))}")
    cases = {name: known[name] for name in options.workloads}
    clean_runs = [Run(**run) for run in json.loads(options.against.read_text())["runs"]] if options.against else []

    for case in cases.values():
        Cluster("", options.lazuli, options.cluster).prepare(case)
    endurance = Endurance(options.lazuli, options.cluster)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        endurance.endure(cases, 60 * options.minutes)
    runs, readings = endurance.runs, list(endurance.readings)
    if options.save:
        options.save.write_text(json.dumps({"runs": list(map(asdict, runs)), "readings": list(map(asdict, readings))}))
    print_times(runs, clean_runs)
    print_memory(readings, endurance.age_s())
    if failed := sum(run.error is not None for run in runs):
        raise Failure(f"{failed} of {len(runs)} jobs failed or were wrong")


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
