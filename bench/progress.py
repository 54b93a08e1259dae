#!/usr/bin/env python3
"""Says how good `progress.seconds_left` is, from a fifth of each job's time to nine tenths.

    bench/progress.py --nodes 2 --threads 2 queens:medium blind/apollonian:large
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from catalogue import FOLDER, workloads

LAZULI = os.environ.get("LAZULI", str(FOLDER.parents[1] / "build/bin/lazuli"))
POLL_SECONDS = 0.25


def lazuli(*words: object) -> str:
    return subprocess.check_output([LAZULI, *map(str, words)], stdin=subprocess.DEVNULL, text=True)


def follow(case: str) -> str:
    path, size = case.split(":")
    folder, _, name = path.rpartition("/")
    workload = workloads(FOLDER.with_name(folder or FOLDER.name))[name]
    job = lazuli("submit", "--time-limit=600", workload.main, "--", *workload.sizes[size].args).strip()
    seen = []
    while (status := json.loads(lazuli("status", "--json", job)))["state"] in ("queued", "running"):
        seen.append((status["stats"]["run_seconds"], status["progress"]["seconds_left"]))
        time.sleep(POLL_SECONDS)
    if lazuli("result", job) != workload.sizes[size].expected:
        raise SystemExit(f"{case} gave a wrong answer")
    whole = status["stats"]["run_seconds"]
    ratios = [left and left / (whole - at) for at, left in seen if 0.2 * whole <= at <= 0.9 * whole] or [None]
    absent = ratios.count(None) / len(ratios)
    good = sum(ratio is not None and 0.5 <= ratio <= 2 for ratio in ratios) / len(ratios)
    return f"{case:32} {whole:5.1f} s   within twice {good:4.0%}   none {absent:4.0%}   wrong {1 - good - absent:z4.0%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="[SET/]NAME:SIZE")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = os.environ["LAZULI_CLUSTER"] = str(Path(folder) / "cluster")
        lazuli("cluster", "up", cluster, "--nodes", options.nodes, "--threads", options.threads, "--node-memory=1G")
        try:
            for case in options.cases:
                print(follow(case), flush=True)
        finally:
            lazuli("cluster", "down", cluster)


if __name__ == "__main__":
    main()
