#!/usr/bin/python3
"""Times sets of programs on layouts of one machine's cores, checks every answer, and prints a compact table.

examples:
  bench/layouts.py searches --layouts 1x4,1x32,8x4                  what eight nodes gain over one
  bench/layouts.py searches:kalah,topspin workloads:queens --layouts 8x4 --switches= --switches=-NAME
  bench/layouts.py searches --layouts 1x32 --ghc --tuned bench/ghc-settings.json

A layout is NODESxTHREADS. Several nodes get the link that --link names. Each run has a fresh cluster, and its code is
already compiled. Layouts that need few cores run side by side, each on cores of its own. A cell has the seconds of
each run. One that was stopped (>) or failed (!) counts as the limit.
"""

import argparse
import dataclasses
import json
import os
import queue
import signal
import statistics
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import catalogue
from catalogue import Workload
from contenders import Case, Cluster, Failure, Ghc, Layout, Sample, TooSlow, local_cluster

BENCH = Path(__file__).resolve().parent
CORES = sorted(os.sched_getaffinity(0))
LINKS = {"fast": ["--link-round-trip=0.3", "--link-rate=1250"], "slow": ["--link-round-trip=2", "--link-rate=120"]}


@dataclass(frozen=True)
class Outcome:
    seconds: float
    stopped: bool = False
    error: str = ""
    details: dict[str, Any] = field(default_factory=dict)

    def __str__(self) -> str:
        if self.error or self.stopped:
            return f"{'!' if self.error else '>'}{self.seconds:g}"
        return f"{self.seconds:.{1 if self.seconds >= 10 else 2}f}"


# For each column, each case's runs.
Table = dict[str, list[list[Outcome]]]


def attempt(case: Case, measure: Callable[[Case], Sample]) -> Outcome:
    try:
        sample = measure(case)
    except TooSlow:
        return Outcome(case.timeout_s, stopped=True)
    except Failure as failure:
        return Outcome(case.timeout_s, error=str(failure))
    return Outcome(sample.seconds, details=sample.details)


def time_layout(options: argparse.Namespace, layout: Layout, switches: str) -> list[Outcome]:
    os.environ["LAZULI_SWITCHES"] = switches
    cluster_options = [f"--node-memory={options.node_memory}", *(LINKS[options.link] if layout.nodes > 1 else [])]
    width = min(layout.cores, len(CORES))
    free: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for lane in range(1 if options.alone else len(CORES) // width):
        free.put(CORES[lane * width:(lane + 1) * width])

    def measure(case: Case) -> Sample:
        with tempfile.TemporaryDirectory(prefix="lazuli-bench-") as scratch:
            with local_cluster(options.lazuli, Path(scratch) / "cluster", layout, cluster_options) as folder:
                cluster = Cluster(str(layout), options.lazuli, folder)
                cluster.prepare(case)
                return cluster.measure(case)

    # Affinity belongs to a thread, and passes to the processes that it starts.
    with ThreadPoolExecutor(free.qsize(), initializer=lambda: os.sched_setaffinity(0, free.get())) as pool:
        return list(pool.map(lambda case: attempt(case, measure), options.cases))


def time_ghc(options: argparse.Namespace, ghc: Ghc) -> list[Outcome]:
    def measure(case: Case) -> Sample:
        ghc.prepare(case)
        if options.tuned:
            options.tuned.write_text(json.dumps(ghc.tuned, indent=1) + "\n")
        return ghc.measure(case)

    return [attempt(case, measure) for case in options.cases]


def time_all(options: argparse.Namespace, scratch: Path) -> Table:
    """The columns take turns, so that drift in the machine affects all alike."""
    tuned = json.loads(options.tuned.read_text()) if options.tuned and options.tuned.exists() else {}
    ghc = Ghc(scratch, len(CORES), True, tuned)
    if options.ghc:
        ghc.build(options.cases)
    table: Table = {}

    def record(label: str, outcomes: list[Outcome]) -> None:
        for runs, outcome in zip(table.setdefault(label, [[] for _ in outcomes]), outcomes):
            runs.append(outcome)
        print(f"timed {label}:", *outcomes, file=sys.stderr, flush=True)

    for _ in range(options.runs):
        if options.ghc:
            record("ghc", time_ghc(options, ghc))
        for layout in options.layouts:
            for switches in options.switches or [os.environ.get("LAZULI_SWITCHES", "")]:
                record(f"{layout.nodes}x{layout.threads}{switches}", time_layout(options, layout, switches))
    return table


def cell(runs: list[Outcome], counters: list[str]) -> str:
    details = sorted(runs, key=lambda run: run.seconds)[len(runs) // 2].details
    values = [details[name] for name in counters if name in details]
    shown = ",".join(value if isinstance(value, str) else f"{value:.3g}" for value in values)
    return "/".join(map(str, runs)) + (f"({shown})" if shown else "")


def print_means(title: str, table: Table, rows: list[int]) -> None:
    means = [statistics.geometric_mean(statistics.median(run.seconds for run in column[row]) for row in rows)
             for column in table.values()]
    print(title, *(f"{mean:.2f}" for mean in means), "| first over each:", *(f"{means[0] / m:.2f}" for m in means))


def report(table: Table, cases: list[Case], counters: list[str]) -> bool:
    """Says whether every run that ended gave the right answer."""
    print("program", *table)
    for row, case in enumerate(cases):
        print(case.workload.name.split("/")[-1], *(cell(column[row], counters) for column in table.values()))
    print_means("mean", table, list(range(len(cases))))
    kinds = [case.workload.kind for case in cases]
    for kind in sorted(set(kinds)):
        if 1 < kinds.count(kind) < len(kinds):
            print_means(kind, table, [row for row, other in enumerate(kinds) if other == kind])
    errors = {f"{case.workload.name} {label}: {run.error[:120]}"
              for label, column in table.items() for case, runs in zip(cases, column) for run in runs if run.error}
    for error in sorted(errors):
        print(error)
    return not errors


def choose(text: str) -> list[Workload]:
    """Names outside bench/workloads get their set as a prefix, since GHC's settings are kept by name."""
    name, _, wanted = text.partition(":")
    folder = BENCH / name
    known = list(catalogue.workloads(folder).values())
    chosen = []
    for word in wanted.split(","):
        matches = [workload for workload in known if word in ("", workload.name, workload.kind)]
        if not matches:
            raise argparse.ArgumentTypeError(f"{folder} has no {word or 'manifest'}")
        chosen += matches
    prefix = "" if folder == catalogue.FOLDER else f"{folder.name}/"
    return [dataclasses.replace(workload, name=prefix + workload.name) for workload in chosen]


def parse_cases(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Adds the options that time_layout() needs, and parses the command line."""
    parser.add_argument("sets", nargs="+", type=choose, metavar="SET[:NAME,...]",
                        help="a folder with a manifest, in bench/ or absolute, and which programs or kinds to take")
    parser.add_argument("--size", choices=catalogue.SIZES, default="large")
    parser.add_argument("--alone", action="store_true", help="run nothing side by side")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--limit", type=float, default=60, metavar="SECONDS", help="for each job")
    parser.add_argument("--link", choices=LINKS, default="fast", help="0.3 ms and 1,250 MB/s, or 2 ms and 120 MB/s")
    parser.add_argument("--node-memory", default="12G", metavar="SIZE")
    parser.add_argument("--lazuli", type=Path, default=BENCH.parent / "build/bin/lazuli")
    options = parser.parse_args()
    options.cases = [Case(workload, options.size, options.limit) for chosen in options.sets for workload in chosen]
    for case in options.cases:
        if options.size not in case.workload.sizes:
            parser.error(f"{case.workload.name} has no size {options.size}")
    return options


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layouts", type=lambda text: [Layout.parse(one) for one in text.split(",")], default=[],
                        metavar="NxT,...")
    parser.add_argument("--switches", action="append", metavar="LIST",
                        help="a value of LAZULI_SWITCHES; each gives a column for every layout")
    parser.add_argument("--ghc", action="store_true", help="threaded GHC -O2 on all cores, at its best setting")
    parser.add_argument("--tuned", type=Path, metavar="FILE", help="keep GHC's best settings here between runs")
    parser.add_argument("--show", type=lambda text: text.split(","), default=[], metavar="COUNTER,...",
                        help="also print these counters of each median run")
    options = parse_cases(parser)
    if not (options.layouts or options.ghc):
        parser.error("give --layouts, --ghc or both")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the clusters are stopped.
    with tempfile.TemporaryDirectory(prefix="lazuli-bench-") as scratch:
        table = time_all(options, Path(scratch))
    return 0 if report(table, options.cases, options.show) else 1


if __name__ == "__main__":
    sys.exit(main())
