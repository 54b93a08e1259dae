#!/usr/bin/python3
"""Submits one user's sweep all at once to a local cluster, and compares that with running its jobs in turn.

    bench/sweep.py --jobs 30 --time-limit 60 bench/workloads/queens/Main.hs 14 4
    bench/sweep.py --jobs 50 --node-memory 400M bench/sweep/Subsets.hs 22 1

Every job has the same arguments, and must give the answer of the first that runs alone.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from contenders import Failure, Layout, call, local_cluster

RUNS_ALONE = 3


def sweep(options: argparse.Namespace, cluster: Path) -> None:
    def lazuli(verb: str, *words: str) -> str:
        return call([options.lazuli, verb, f"--cluster={cluster}", *words]).stdout

    job = [f"--time-limit={options.time_limit}", *options.program[:1], "--", *options.program[1:]]
    answer = lazuli("run", *job)
    start = time.perf_counter()
    for _ in range(RUNS_ALONE):
        lazuli("run", *job)
    alone = (time.perf_counter() - start) / RUNS_ALONE

    start = time.perf_counter()
    with ThreadPoolExecutor(options.jobs) as pool:
        ids = list(pool.map(lambda _: lazuli("submit", *job).strip(), range(options.jobs)))
    statuses = [json.loads(lazuli("status", "--wait", "--json", each)) for each in ids]
    together = time.perf_counter() - start

    saved = [status for status in statuses if status["state"] == "saved"]
    if any(lazuli("result", status["id"]) != answer for status in saved):
        raise Failure("WRONG ANSWER")
    print(f"{len(saved)} of {options.jobs} saved in {together:.1f} s. One alone takes {alone:.2f} s, so the throughput "
          f"is {len(saved) * alone / together:.0%} of that in turn")
    print(f"{sum(status['stats']['restarts'] for status in statuses)} restarts; the longest ran for "
          f"{max(status['stats']['run_seconds'] for status in statuses):.1f} s")
    for error in {status["error"] for status in statuses} - {None}:
        print(error)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--jobs", type=int, default=30)
    parser.add_argument("--time-limit", type=float, default=60)
    parser.add_argument("--node-memory", default="2G")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    parser.add_argument("program", nargs="+", help="the main module and its arguments")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with local_cluster(options.lazuli, Path(scratch) / "lab", Layout(options.nodes, options.threads),
                           [f"--node-memory={options.node_memory}"]) as cluster:
            sweep(options, cluster)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        raise SystemExit(str(failure)) from None
