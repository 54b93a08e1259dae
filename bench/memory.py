#!/usr/bin/python3
"""Runs one job on a local cluster, and records its nodes' memory and the sizes of their tables over time.

Each line gives the greatest figures since the line before. Resident memory is that of the fullest node, and the rest
are sums over the nodes. The last line compares the second half of the run with the first.

examples:
  bench/memory.py --nodes 4 --seconds 600 lifetimes rings 1000000000 5000
  bench/memory.py --nodes 3 remote stream 1000000000 8
  bench/memory.py --nodes 16 --node-memory 64M lifetimes skew 16000000 50
"""

import argparse
import json
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from contenders import Failure, call, local_cluster, memory_bytes

BENCH = Path(__file__).resolve().parent
SAMPLE_SECONDS = 0.25
# The name of each column, the counter that it shows, and its unit.
COLUMNS = (("resident_MB", "resident_bytes", 1e6), ("live_MB", "live_bytes", 1e6), ("addresses", "addresses", 1),
           ("placeholders", "placeholders", 1), ("copies", "copies", 1))
TOTALS = ("run_seconds", "max_node_live_bytes", "graph_bytes_sent", "deposited_bytes", "fetch_round_trips", "censuses",
          "census_collections", "holds_dropped", "major_collections", "collecting_seconds", "cpu_seconds", "repairs",
          "restarts")

Sample = dict[str, float]


def greatest(samples: list[Sample]) -> Sample:
    return {name: max(sample.get(counter, 0) for sample in samples) / unit for name, counter, unit in COLUMNS}


def print_row(label: str, figures: Sample) -> None:
    print(f"{label:>8}", *(f"{value:13.0f}" for value in figures.values()), flush=True)


def follow(options: argparse.Namespace, cluster: Path) -> int:
    def lazuli(command: str, *words: str | Path) -> str:
        return call([options.lazuli, command, f"--cluster={cluster}", *words]).stdout

    members = json.loads(call([options.lazuli, "cluster", "ps", cluster, "--json"]).stdout)
    pids = [member["pid"] for member in members if member["role"] == "node"]
    job = lazuli("submit", BENCH / "workloads" / options.workload / "Main.hs", "--", *options.arguments).strip()
    print(f"{'seconds':>8}", *(f"{name:>13}" for name, _, _ in COLUMNS))
    start = time.monotonic()
    samples: list[Sample] = []
    printed = lines = peak_bytes = 0
    while True:
        time.sleep(SAMPLE_SECONDS)
        status: Any = json.loads(lazuli("status", "--json", job))
        samples.append({**status["stats"],
                        "resident_bytes": max(memory_bytes(pid, "status", "VmRSS") for pid in pids)})
        peak_bytes = max(peak_bytes, *(memory_bytes(pid, "status", "VmHWM") for pid in pids))
        elapsed = time.monotonic() - start
        is_over = status["state"] not in ("queued", "running") or elapsed >= options.seconds
        if is_over or elapsed >= (lines + 1) * options.every:
            print_row(f"{elapsed:.0f}", greatest(samples[printed:]))
            printed, lines = len(samples), lines + 1
        if is_over:
            break

    half = (len(samples) + 1) // 2
    print_row("1st half", greatest(samples[:half]))
    print_row("2nd half", greatest(samples[-half:]))
    print(f"peak resident {peak_bytes / 1e6:.0f} MB,",
          ", ".join(f"{name} {status['stats'].get(name, 0):.4g}" for name in TOTALS))
    print(status["state"], lazuli("result", job).strip() if status["state"] == "saved" else status["error"] or "")
    return 0 if status["state"] in ("saved", "running") else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", help="a folder of bench/workloads")
    parser.add_argument("arguments", nargs="*")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--node-memory", default="2G", metavar="SIZE", help="each node's limit")
    parser.add_argument("--seconds", type=float, default=900, help="stop after this long")
    parser.add_argument("--every", type=float, default=10, metavar="SECONDS", help="between lines")
    parser.add_argument("--lazuli", type=Path, default=BENCH.parent / "build/bin/lazuli")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        with tempfile.TemporaryDirectory() as scratch, local_cluster(
                options.lazuli, Path(scratch, "lab"), options.nodes, [f"--node-memory={options.node_memory}"]) as lab:
            return follow(options, lab)
    except Failure as failure:
        print(f"FAILED: {failure}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
