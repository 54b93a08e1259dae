#!/usr/bin/python3
"""Times workloads under Lazuli beside GHC, checks every output, and prints a table of medians and ranges.

examples:
  bench/run.py queens sat                          eval and the default cluster, beside GHC
  bench/run.py search --size large --threads 32    every search, against threaded GHC at its best
  bench/run.py dag --nodes 8,2x4 --no-ghc --show fetch_round_trips -- --link-round-trip=2

Options after -- go to `lazuli cluster up`. Contenders take turns, so that drift in the machine affects all alike.
"""

import argparse
import dataclasses
import json
import os
import signal
import statistics
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import catalogue
from contenders import Case, Cluster, Contender, Eval, Failure, Ghc, Layout, Sample, local_cluster

# A workload's samples, by contender. One that failed has none.
Row = dict[str, list[Sample]]


def parse_options(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", metavar="WORKLOAD", help="a name, or search, stress, sharing or all")
    parser.add_argument("--size", choices=catalogue.SIZES, default="medium")
    parser.add_argument("--nodes", type=lambda text: [Layout.parse(one) for one in text.split(",")], default=[],
                        metavar="N,...", help="local clusters: 8 nodes, 4x8 for 4 nodes of 8 threads, or default")
    parser.add_argument("--threads", type=lambda text: [Layout(1, int(one)) for one in text.split(",")], default=[],
                        metavar="T,...", help="local clusters of one node, with so many threads")
    parser.add_argument("--eval", action="store_true", help="lazuli eval")
    parser.add_argument("--cluster", type=Path, metavar="PATH", help="a cluster that is already running")
    parser.add_argument("--no-ghc", action="store_true")
    parser.add_argument("--no-tune", action="store_true", help="take GHC's first setting, not its best")
    parser.add_argument("--tuned", type=Path, metavar="FILE", help="keep GHC's best settings here between runs")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=900, metavar="SECONDS", help="for each run")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    parser.add_argument("--baseline", type=Path, metavar="LAZULI", help="another build, to run on each size too")
    parser.add_argument("--show", type=lambda text: text.split(","), default=[], metavar="COUNTER,...",
                        help="also print these counters of each median run")
    parser.add_argument("--json", type=Path, metavar="FILE", help="write every sample, with its counters")
    split = words.index("--") if "--" in words else len(words)
    options = parser.parse_args(words[:split])
    options.cluster_options = words[split + 1:]
    options.nodes += options.threads
    if not (options.nodes or options.eval or options.cluster):
        options.eval, options.nodes = True, [Layout()]
    known = catalogue.workloads().values()
    chosen = {}
    for name in options.workloads:
        matches = {w.name: w for w in known if name in ("all", w.name, w.kind) and options.size in w.sizes}
        if not matches:
            parser.error(f"no workload '{name}' has the size {options.size}")
        chosen.update(matches)
    options.cases = [Case(workload, options.size, options.timeout) for workload in chosen.values()]
    return options


def line_up(options: argparse.Namespace, stack: ExitStack) -> tuple[list[Contender], list[tuple[str, str]]]:
    """The contenders, and which pairs of them to compare."""
    scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="lazuli-bench-")))
    contenders: dict[str, Contender] = {}
    pairs = []
    kept: Path = options.tuned or scratch / "tuned.json"
    tuned: dict[str, str] = json.loads(kept.read_text()) if kept.exists() else {}
    stack.callback(lambda: kept.write_text(json.dumps(tuned, indent=1) + "\n"))

    def enter(ours: Contender, rival: Contender | None) -> None:
        contenders[ours.label] = ours
        if rival is not None:
            contenders[rival.label] = rival
            pairs.append((ours.label, rival.label))

    def ghc(cores: int) -> Ghc | None:
        return None if options.no_ghc else Ghc(scratch, cores if cores > 1 else None, not options.no_tune, tuned)

    def cluster(label: str, lazuli: Path, layout: Layout) -> Cluster:
        folder = stack.enter_context(local_cluster(lazuli, scratch / label, layout, options.cluster_options))
        return Cluster(label, lazuli, folder)

    if options.eval:
        enter(Eval(options.lazuli, scratch), ghc(1))
    for layout in options.nodes:
        ours = cluster(str(layout), options.lazuli, layout)
        enter(ours, ghc(min(layout.cores, len(os.sched_getaffinity(0)))))
        if options.baseline:
            enter(ours, cluster(f"baseline {layout}", options.baseline, layout))
    if options.cluster:
        enter(Cluster("cluster", options.lazuli, options.cluster), None)
    return list(contenders.values()), pairs


def measure(case: Case, contenders: list[Contender], runs: int) -> Row:
    row: Row = {contender.label: [] for contender in contenders}
    for turn in range(runs):
        for contender in contenders:
            try:
                if turn == 0:
                    contender.prepare(case)
                if turn == len(row[contender.label]):
                    row[contender.label].append(contender.measure(case))
            except Failure as failure:
                print(f"{case.workload.name}, {contender.label}: {failure}", file=sys.stderr)
                row[contender.label] = []
    return row


def median(samples: list[Sample]) -> float:
    return statistics.median(sample.seconds for sample in samples)


def cell(samples: list[Sample], counters: list[str]) -> str:
    if not samples:
        return "FAILED"
    ordered = sorted(samples, key=lambda sample: sample.seconds)
    details = ordered[len(ordered) // 2].details
    spread = f" ({ordered[0].seconds:.3f}-{ordered[-1].seconds:.3f})" if len(samples) > 1 else ""
    shown = "".join(f" {name}={details[name]}" for name in counters if name in details)
    return f"{median(samples):.3f}{spread}{shown}"


def print_line(name: str, cells: list[str]) -> None:
    print(f"| {name:<16} | " + " | ".join(f"{text:<22}" for text in cells) + " |", flush=True)


def main() -> int:
    options = parse_options(sys.argv[1:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the clusters are stopped.
    rows: dict[str, Row] = {}
    with ExitStack() as stack:
        contenders, pairs = line_up(options, stack)
        for contender in contenders:
            contender.build(options.cases)
        ratios: dict[tuple[str, str], list[float]] = {pair: [] for pair in pairs}
        print_line(f"{options.size}, seconds", [c.label for c in contenders] + [f"{b} / {a}" for a, b in pairs])
        print_line("---", ["---"] * (len(contenders) + len(pairs)))
        for case in options.cases:
            row = rows[case.workload.name] = measure(case, contenders, options.runs)
            found = {(a, b): median(row[b]) / max(median(row[a]), 1e-4) for a, b in pairs if row[a] and row[b]}
            for pair, ratio in found.items():
                ratios[pair].append(ratio)
            print_line(case.workload.name, [cell(samples, options.show) for samples in row.values()] +
                       [f"{found[pair]:.2f}" if pair in found else "" for pair in pairs])
    if pairs and len(rows) > 1:
        means = [f"{statistics.geometric_mean(found):.2f} (of {len(found)})" if found else ""
                 for found in ratios.values()]
        print_line("geometric mean", [""] * len(contenders) + means)
    if options.json:
        options.json.write_text(json.dumps(rows, default=dataclasses.asdict, indent=1))
    return 0 if all(samples for row in rows.values() for samples in row.values()) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Failure as failure:
        sys.exit(str(failure))
