#!/usr/bin/python3
"""Measures how long useless sparks keep running after they have become garbage, from the job's trace."""

import argparse
import json
import statistics
import tempfile
from pathlib import Path

from contenders import Layout, call, local_cluster

PROGRAM = Path(__file__).resolve().parent / "useless/Main.hs"
STEPS = 150_000_000  # About half a second.


def lag_ms(lazuli: Path, cluster: Path, live: int) -> float:
    """From the moment at which `main` drops the sparks until the last node has stopped evaluating them."""
    option = f"--cluster={cluster}"
    job = call([lazuli, "run", option, PROGRAM, "--", str(STEPS), str(live)]).stderr.split()[-1]
    events = [e for e in json.loads(call([lazuli, "trace", option, job]).stdout)["traceEvents"] if e["ph"] == "X"]
    dropped_us = max(e["ts"] + e["dur"] for e in events if "before" in e["name"])
    stopped_us = max(e["ts"] + e["dur"] for e in events if "leaf" in e["name"] or "tree" in e["name"])
    return float(stopped_us - dropped_us) / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=Layout.parse, default=Layout(), metavar="N", help="8, 4x8 or default")
    parser.add_argument("--live", type=lambda text: [int(count) for count in text.split(",")],
                        default=[0, 10_000, 100_000, 1_000_000], metavar="CELLS,...", help="on every node")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lazuli-bench-") as scratch:
        with local_cluster(options.lazuli, Path(scratch) / "cluster", options.nodes, []) as cluster:
            for live in options.live:
                lags = [lag_ms(options.lazuli, cluster, live) for _ in range(options.runs)]
                print(f"{live} live cells: {statistics.median(lags):.0f} ms ({min(lags):.0f}-{max(lags):.0f})")


if __name__ == "__main__":
    main()
