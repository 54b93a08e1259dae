#!/usr/bin/python3
"""Compares the library benchmarks under `lazuli eval` and under ghc -O2. Times leave out compiling."""

import argparse
import os
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE = Path(__file__).resolve().with_name("Main.hs")
BUILD = SOURCE.parents[2] / "build"
LAZULI = os.environ.get("LAZULI", str(BUILD / "bin/lazuli"))
RIVAL = BUILD / "bench/library/rival"


@dataclass(frozen=True, order=True)
class Sample:
    seconds: float
    collecting_seconds: float
    allocated_mb: float
    output: bytes

    def __str__(self) -> str:
        return f"{self.seconds:10.3f}{self.collecting_seconds:7.3f}{self.allocated_mb:7.0f}"


def measure(command: list[str], seconds: str, collecting: str, allocated: str) -> Sample:
    """Runs a command that prints counters of the given names on standard error."""
    result = subprocess.run(command, capture_output=True, check=True)
    counters = dict(re.findall(r"(\w+)[\", ]+([\d.]+)", result.stderr.decode()))
    return Sample(float(counters[seconds]), float(counters[collecting]), int(counters[allocated]) / 1e6, result.stdout)


def compare(name: str, scale: str, runs: int) -> tuple[Sample, Sample]:
    """The best of GHC's runs and of Lazuli's, which alternate."""
    rival = [str(RIVAL), name, scale, "+RTS", "-A16m", "-t", "--machine-readable"]
    lazuli = [LAZULI, "eval", "--stats", str(SOURCE), "--", name, scale]
    theirs, ours = [], []
    for _ in range(runs):
        theirs.append(measure(rival, "total_wall_seconds", "GC_wall_seconds", "allocated_bytes"))
        ours.append(measure(lazuli, "run_seconds", "collection_seconds", "allocated_bytes"))
        if ours[-1].output != theirs[-1].output:
            raise SystemExit(f"{name}: the output differs from GHC's")
    return min(theirs), min(ours)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="by default, all of them")
    parser.add_argument("--scale", default="50")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="cases to run at once")
    options = parser.parse_args()
    RIVAL.parent.mkdir(parents=True, exist_ok=True)
    build = ["ghc", "-v0", "-O2", "-rtsopts", f"-i{SOURCE.parent}", "-outputdir", str(RIVAL.parent)]
    subprocess.run([*build, "-o", RIVAL, SOURCE], check=True)
    names = options.cases or subprocess.check_output([RIVAL], text=True).split()
    print(f"{'case':16}{'ghc s':>10}{'gc s':>7}{'MB':>7}{'lazuli s':>10}{'gc s':>7}{'MB':>7}{'speedup':>9}")
    speedups = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for name, (theirs, ours) in zip(names, pool.map(lambda n: compare(n, options.scale, options.runs), names)):
            speedups.append(theirs.seconds / ours.seconds)
            print(f"{name:16}{theirs}{ours}{speedups[-1]:9.2f}", flush=True)
    print(f"{'geometric mean':64}{statistics.geometric_mean(speedups):9.2f}")


if __name__ == "__main__":
    main()
