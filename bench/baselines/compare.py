#!/usr/bin/python3
"""Times programs on one core: flat/ and ordinary searches beside C++, and solvers/ beside `ghc -O2`.

Each time is the least of several alternating runs. Lazuli's leaves out compiling.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
LAZULI = os.environ.get("LAZULI", str(HERE.parent.parent / "build/bin/lazuli"))
IMPORTS = [f"-i{HERE.parent / 'workloads' / name}" for name in ("tardy", "visited")]

# The C++ program, and the arguments of both.
FLAT = {
    "Queens": ("queens", "14 4"), "Sat": ("sat", "245 1044 2 20"), "Tardy": ("tardy", "23 1"),
    "Alignment": ("alignment", "128 180 1"), "Protocol": ("protocol", "8 6 200"), "Chomp": ("bchomp", "9 11 4000 1"),
    "Visited": ("visited", "5 32"),
}
# The set of the Haskell program, and the arguments of both. The C++ program is in searches/.
TREES = {
    "apollonian": ("blind", "500000"), "bisection": ("blind", "44 20 1 2"), "postwords": ("blind", "4 4 1000 5"),
    "spinglass": ("blind", "12 4000 1"), "chains": ("seen", "2000 2130"), "graceful": ("seen", "12 2"),
    "onefactor": ("seen", "14 14 1 2 3"), "snakes": ("seen", "7 17 10"),
}
HEAVY = {"homometric": ("blind", "32 9"), "meanders": ("blind", "16 16"), "restack": ("blind", "12 8 700 1")}
SEARCHES = TREES | HEAVY
SOLVERS = {
    "Latin": "8", "Floyd": "600", "Walk": "300 50000", "Cube": "150 20", "Links": "12", "Watched": "8",
    "Tiles": "13 5 4 10 9 12 8 14 2 3 7 1 0 15 11 6", "Roads": "500 10", "Anneal": "300 10000000", "Schur": "4 18",
}


def build_rival(name: str, folder: Path) -> Path:
    if name not in SOLVERS:
        binary = folder / (FLAT[name][0] if name in FLAT else name)
        subprocess.check_call(["make", "-s", "-C", HERE, f"OUT={folder}", binary])
    else:
        binary = folder / name
        source = HERE / "solvers" / f"{name}.hs"
        subprocess.check_call(["ghc", "-O2", "-v0", "-outputdir", f"{binary}.o", "-o", binary, source])
    return binary


def program(name: str) -> tuple[Path, str]:
    """Its source and its arguments."""
    if name in FLAT:
        return HERE / f"flat/{name}Flat.hs", FLAT[name][1]
    if name in SEARCHES:
        return HERE.parent / SEARCHES[name][0] / name / "Main.hs", SEARCHES[name][1]
    return HERE / f"solvers/{name}.hs", SOLVERS[name]


def compare(name: str, runs: int, folder: Path) -> tuple[float, float]:
    rival = build_rival(name, folder)
    source, words = program(name)
    args = words.split()
    theirs, ours = [], []
    for _ in range(runs):
        began = time.monotonic()
        expected = subprocess.check_output([str(rival), *args], text=True)
        theirs.append(time.monotonic() - began)
        done = subprocess.run([LAZULI, "eval", "--stats", *IMPORTS, str(source), "--", *args],
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
        if done.stdout != expected:
            raise SystemExit(f"{name}: Lazuli printed {done.stdout!r}, and its rival {expected!r}")
        ours.append(float(re.findall(r"run_seconds ([\d.]+)", done.stderr)[0]))
    return min(theirs), min(ours)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="by default, all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--binaries", type=Path, default=Path(tempfile.gettempdir()) / "lazuli-baselines")
    options = parser.parse_args()
    options.binaries.mkdir(parents=True, exist_ok=True)
    for rival, names in (("C++", list(FLAT)), ("C++", list(TREES)), ("C++", list(HEAVY)), ("GHC", list(SOLVERS))):
        print(f"{'':12}{rival:>8}{'Lazuli':>8}{'Ratio':>8}")
        ratios = []
        for name in names:
            if options.names and name not in options.names:
                continue
            theirs, ours = compare(name, options.runs, options.binaries.resolve())
            ratios.append(ours / theirs)
            print(f"{name:12}{theirs:8.3f}{ours:8.3f}{ratios[-1]:8.2f}", flush=True)
        if ratios:
            print(f"{'Geometric mean':28}{statistics.geometric_mean(ratios):8.2f}\n")


if __name__ == "__main__":
    main()
