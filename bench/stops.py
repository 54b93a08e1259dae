#!/usr/bin/python3
"""Says where the collections of a workload's median run spend their time, from the nodes' logs.

Times are in milliseconds and sizes in MiB, summed over nodes. `width` is what was kept over what the busiest thread
kept, and `rest` is the time outside the tracing that threads can share.

example:
  bench/stops.py workloads:later searches:topspin --nodes 1x16
"""

import argparse
import os
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import catalogue
from contenders import Case, Cluster, Failure, Layout, Sample, local_cluster
from layouts import choose

SIZES = ["survived", "promoted", "marked", "edens", "evacuated", "eden_promoted"]
LINE = re.compile(r"(minor|major) collection: (.*)")


def summary(lines: list[str], kind: str) -> str:
    total: Counter[str] = Counter()
    for match in filter(None, map(LINE.search, lines)):
        if match[1] == kind:
            total.update({name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", match[2])}, count=1)
    kept = total["survived_kib"] + total["promoted_kib"] + total["marked_kib"]
    times = " ".join(f"{name} {total[name + '_us'] // 1000}" for name in ["stopping", "tracing", "rest"])
    sizes = " ".join(f"{name} {total[name + '_kib'] >> 10}" for name in SIZES if total[name + "_kib"] >> 10)
    return f"{total['count']} {kind}: {times}; {sizes} width {kept / max(total['busiest_kib'], 1):.1f}"


def kernel_seconds() -> float:
    """Of the whole machine."""
    return int(Path("/proc/stat").read_text().split()[3]) / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, folder: Path, case: Case) -> tuple[Sample, list[str]]:
    sizes = {log: log.stat().st_size for log in folder.rglob("*.log")}
    before = kernel_seconds()
    sample = cluster.measure(case)
    sample.details["kernel_seconds"] = kernel_seconds() - before
    return sample, [line for log, size in sizes.items() for line in log.read_bytes()[size:].decode().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sets", nargs="+", type=choose, metavar="SET[:NAME,...]", help="as for layouts.py")
    parser.add_argument("--size", choices=catalogue.SIZES, default="medium")
    parser.add_argument("--nodes", type=Layout.parse, default=Layout(), metavar="N", help="8, 4x8 or default")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=60, metavar="SECONDS", help="for each run")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the lines of each median run here")
    options, cluster_options = parser.parse_known_args()
    os.environ["LAZULI_LOG"] = "trace"
    chosen = [workload for workloads in options.sets for workload in workloads]
    with tempfile.TemporaryDirectory(prefix="lazuli-bench-") as scratch:
        with local_cluster(options.lazuli, Path(scratch) / "cluster", options.nodes, cluster_options) as folder:
            cluster = Cluster("cluster", options.lazuli, folder)
            for workload in chosen:
                case = Case(workload, options.size, options.timeout)
                cluster.prepare(case)
                runs = sorted((measure(cluster, folder, case) for _ in range(options.runs)), key=lambda r: r[0].seconds)
                sample, lines = runs[len(runs) // 2]
                busy, work, kernel = (sample.details[name] / sample.seconds / sample.details["threads"]
                                      for name in ["cpu_seconds", "work_seconds", "kernel_seconds"])
                print(f"{workload.main.parent.name} {sample.seconds:.2f} s, {busy:.0%} busy, {work:.0%} at work, "
                      f"{kernel:.0%} kernel, "
                      f"{sample.details['allocated_bytes'] / 2**30:.1f} GiB | "
                      f"{summary(lines, 'minor')} | {summary(lines, 'major')}", flush=True)
                if options.logs:
                    (options.logs / f"{workload.main.parent.name}.log").write_text("\n".join(lines))


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(str(failure))
