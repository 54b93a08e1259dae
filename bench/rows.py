#!/usr/bin/python3
"""Times one sweep of short rows on a local cluster, from `submit --each` until all results have been printed.

    bench/rows.py --rows 100000 --seconds 0.01
    bench/rows.py --rows 20000 --seconds 0.01 --dask    # also Dask, over GHC's binary. Needs `distributed` and ghc

The busy part is the time that the rows' own work takes on an idle core, over that of all the cores. Every answer is
checked.
"""

import argparse
import importlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from contenders import Failure, Layout, call, local_cluster

SOURCE = Path(__file__).resolve().parent / "sweep/Steps.hs"
MODULUS = 1000003
TRIAL_STEPS = 100_000_000


def check(outputs: list[str], rows: int, steps: int) -> None:
    factor = pow(31, steps, MODULUS)
    if outputs != [f"({seed},{seed * factor % MODULUS})\n" for seed in range(1, rows + 1)]:
        raise Failure("WRONG ANSWER")


def time_lazuli(options: argparse.Namespace, cluster: Path, scratch: Path) -> tuple[int, float]:
    """Returns the steps in a row, and the time."""
    def lazuli(verb: str, *words: str | Path) -> str:
        return call([options.lazuli, verb, f"--cluster={cluster}", *words]).stdout

    def trial() -> float:
        job = lazuli("submit", SOURCE, "--", str(TRIAL_STEPS), "1").strip()
        return float(json.loads(lazuli("status", "--wait", "--json", job))["stats"]["cpu_seconds"])

    steps = round(TRIAL_STEPS * options.seconds / min(trial() for _ in range(3)))
    (scratch / "rows").write_text("".join(f"{seed}\n" for seed in range(1, options.rows + 1)))
    start = time.perf_counter()
    sweep = lazuli("submit", "--each", scratch / "rows", SOURCE, "--", str(steps)).strip()
    acknowledged = time.perf_counter()
    status = json.loads(lazuli("status", "--wait", "--json", sweep))
    ended = time.perf_counter()
    lines = lazuli("result", "--json", sweep).splitlines()
    printed = time.perf_counter()
    check([json.loads(line)["output"] for line in lines], options.rows, steps)
    lazuli("delete", sweep)
    print(f"Acknowledged in {acknowledged - start:.2f} s, run in {ended - acknowledged:.2f} s, printed in "
          f"{printed - ended:.2f} s, deleted in {time.perf_counter() - printed:.2f} s. A row's worker used "
          f"{1000 * status['stats']['cpu_seconds'] / options.rows:.2f} ms")
    return steps, printed - start


def run_binary(seed: int, binary: Path, steps: int) -> str:
    return subprocess.run([binary, str(steps), str(seed)], capture_output=True, text=True, check=True).stdout


def time_dask(rows: int, steps: int, cores: int, scratch: Path) -> float:
    call(["ghc", "-O2", "-outputdir", scratch, "-o", scratch / "steps", SOURCE])
    with importlib.import_module("distributed").Client(n_workers=cores, threads_per_worker=1, host="127.0.0.1",
                                                       dashboard_address=None, local_directory=scratch) as client:
        start = time.perf_counter()
        outputs = client.gather(client.map(run_binary, range(1, rows + 1), binary=scratch / "steps", steps=steps))
        seconds = time.perf_counter() - start
    check(outputs, rows, steps)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layout", type=Layout.parse, default=Layout(1, len(os.sched_getaffinity(0))), metavar="NxT")
    parser.add_argument("--rows", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=0.1, help="of each row's own work")
    parser.add_argument("--dask", action="store_true")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_args()
    cores = options.layout.cores

    def report(name: str, seconds: float) -> None:
        print(f"{name}: {options.rows} rows of {options.seconds} s on {options.layout} in {seconds:.2f} s, "
              f"{options.rows / seconds:.0f} a second, {options.rows * options.seconds / cores / seconds:.1%} busy")

    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        with local_cluster(options.lazuli, scratch / "lab", options.layout, ["--node-memory=2G"]) as cluster:
            steps, seconds = time_lazuli(options, cluster, scratch)
        report("Lazuli", seconds)
        if options.dask:
            report("Dask", time_dask(options.rows, steps, cores, scratch))


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        raise SystemExit(str(failure)) from None
