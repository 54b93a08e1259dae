#!/usr/bin/python3
"""Compares a local cluster with the machine's limit: what the same cores reach on independent copies of the program.

The limit is the mean time of N simultaneous runs of `lazuli eval`, divided by N.

example:
  bench/efficiency.py queens sat --size large
"""

import argparse
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import catalogue
from contenders import Case, Cluster, Eval, Failure, Layout, local_cluster

TIMEOUT_S = 900


def limit_seconds(evaluator: Eval, case: Case, copies: int) -> float:
    evaluator.measure(Case(case.workload, "small", TIMEOUT_S))  # Compiles it.
    with ThreadPoolExecutor(copies) as pool:
        samples = pool.map(lambda _: evaluator.measure(case), range(copies))
        return statistics.mean(sample.seconds for sample in samples) / copies


def main() -> None:
    known = catalogue.workloads()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", choices=known, metavar="WORKLOAD")
    parser.add_argument("--size", choices=catalogue.SIZES, default="medium")
    parser.add_argument("--nodes", type=Layout.parse, default=Layout(), metavar="N", help="8, 4x8 or default")
    parser.add_argument("--runs", type=int, default=3, help="on the cluster")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_args()
    if missing := [name for name in options.workloads if options.size not in known[name].sizes]:
        parser.error(f"no size {options.size} for {', '.join(missing)}")
    print(f"| {options.size} | Limit, s | {options.nodes}, s | Share of the limit |\n| --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory(prefix="lazuli-bench-") as scratch:
        with local_cluster(options.lazuli, Path(scratch) / "cluster", options.nodes, []) as folder:
            cluster = Cluster("cluster", options.lazuli, folder)
            for name in options.workloads:
                case = Case(known[name], options.size, TIMEOUT_S)
                limit = limit_seconds(Eval(options.lazuli, Path(scratch)), case, options.nodes.cores)
                cluster.prepare(case)
                times = sorted(cluster.measure(case).seconds for _ in range(options.runs))
                median = statistics.median(times)
                spread = f"{times[0]:.2f}-{times[-1]:.2f}"
                print(f"| {name} | {limit:.2f} | {median:.2f} ({spread}) | {limit / median:.0%} |", flush=True)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
