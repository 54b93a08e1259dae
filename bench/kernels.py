#!/usr/bin/env python3
"""Times kernels: one tiny call, one long call against the native build, and cube and conquer against that build.

The solver is examples/sat.c, unless --wasm and --native name two builds of another. It must read DIMACS from standard
input, and exit with 20 on a formula that has no model.
"""

import argparse
import collections
import itertools
import random
import re
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

REPOSITORY = Path(__file__).resolve().parent.parent
CUBES = REPOSITORY / "examples/Cubes.hs"
FOR_WASI = ("--target=wasm32-wasi", "-Wl,--stack-first,-z,stack-size=8388608")
TINY_CALLS = 20_000
TINY = f"""import Control.Kernel
import qualified Data.ByteString.Char8 as B
call i = run (Kernel "sat" 64) [] (B.pack ("p cnf 3 2\\n1 2 0\\n" ++ show (1 + i `mod` 3) ++ " 0\\n"))
main = print (sum (map (fst . call) [1 .. {TINY_CALLS} :: Int]))
"""

Formula = list[list[int]]


def build_solver(program: Path, *options: str) -> Path:
    subprocess.run(["clang-19", "-O2", REPOSITORY / "examples/sat.c", "-o", program, *options], check=True)
    return program


def random_formula(variables: int, seed: int) -> Formula:
    """With so many clauses that it almost surely has no model."""
    chance = random.Random(seed)
    return [[v * chance.choice((1, -1)) for v in chance.sample(range(1, variables + 1), 3)]
            for _ in range(variables * 9 // 2)]


def dimacs(formula: Formula) -> bytes:
    heading = f"p cnf {max(abs(literal) for clause in formula for literal in clause)} {len(formula)}\n"
    return (heading + "".join(" ".join(map(str, clause)) + " 0\n" for clause in formula)).encode()


def cubes(formula: Formula, depth: int) -> list[Formula]:
    """Those of Cubes.hs, in its order."""
    uses = collections.Counter(abs(literal) for clause in formula for literal in clause)
    chosen = sorted(uses, key=lambda v: (-uses[v], v))[:depth]
    return [[[literal] for literal in cube] for cube in itertools.product(*((v, -v) for v in chosen))]


def timed(work: Callable[[], object]) -> tuple[float, float]:
    """The wall time, and the processor time of the children."""
    def children() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    wall, processor = time.monotonic(), children()
    work()
    return time.monotonic() - wall, children() - processor


def measure(options: argparse.Namespace, folder: Path) -> None:
    def lazuli(*words: object, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([options.lazuli, *map(str, words)], input=given, capture_output=True, check=True)

    def run_seconds(*words: object, given: bytes = b"") -> float:
        counters = lazuli("eval", "--stats", kernel, *words, given=given).stderr.decode()
        return float(re.findall(r"run_seconds (\S+)", counters)[0])

    def solve_natively(text: bytes) -> None:
        assert subprocess.run([options.native], input=text, stdout=subprocess.DEVNULL).returncode == 20

    def conquer(text: bytes) -> None:
        done = lazuli("run", "--cluster", folder / "cluster", "--time-limit=600", kernel, CUBES, "--", options.depth,
                      given=text)
        assert done.stdout == b"s UNSATISFIABLE\n"

    kernel = f"--kernel=sat={options.wasm}"
    (folder / "Tiny.hs").write_text(TINY)
    print(f"a tiny call: {1e6 * run_seconds(folder / 'Tiny.hs') / TINY_CALLS:.1f} µs")
    whole = dimacs(random_formula(options.alone, 1))
    ours, theirs = run_seconds(CUBES, "--", 0, given=whole), timed(lambda: solve_natively(whole))[0]
    print(f"a long call: {ours:.2f} s, native {theirs:.2f} s, {ours / theirs:.2f} times")

    formula = random_formula(options.variables, 2)
    text = dimacs(formula)
    cases = [dimacs(formula + cube) for cube in cubes(formula, options.depth)]
    lazuli("cluster", "up", folder / "cluster", "--nodes", options.nodes, "--threads", options.threads,
           "--node-memory=2G", "--link-round-trip=0.3", "--link-rate=1250")
    try:
        print(f"compiling and starting: {timed(lambda: conquer(dimacs([[1], [-1]])))[0]:.2f} s")
        for _ in range(options.repeats):
            with ThreadPoolExecutor(options.nodes * options.threads) as pool:
                theirs, processor = timed(lambda: list(pool.map(solve_natively, cases)))
            ours = timed(lambda: conquer(text))[0]
            print(f"{len(cases)} cubes on {options.nodes}x{options.threads}: {ours:.2f} s, native {theirs:.2f} s"
                  f" ({processor:.0f} s of processors), {100 * theirs / ours:.0f}% of its speed", flush=True)
    finally:
        lazuli("cluster", "down", folder / "cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lazuli", type=Path, default=REPOSITORY / "build/bin/lazuli")
    parser.add_argument("--wasm", type=Path)
    parser.add_argument("--native", type=Path)
    parser.add_argument("--alone", type=int, default=250, help="variables in the long call's formula")
    parser.add_argument("--variables", type=int, default=340, help="and in the one that is split")
    parser.add_argument("--depth", type=int, default=10)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if (options.wasm is None) != (options.native is None):
        parser.error("--wasm and --native go together")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if options.wasm is None:
            options.wasm, options.native = build_solver(folder / "sat.wasm", *FOR_WASI), build_solver(folder / "sat")
        measure(options, folder)


if __name__ == "__main__":
    main()
