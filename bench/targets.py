#!/usr/bin/python3
"""Reports the simulator's figures of speed and cost, each against its target.

example:
  make targets

The figures are in virtual time, so they are the same on any machine, however busy. The tests in tests/simulation
measure them: see targets.h there. A missed target fails nothing.
"""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple


class Figure(NamedTuple):
    test: str
    what: str
    value: float
    relation: str
    target: float

    def is_met(self) -> bool:
        return self.value < self.target if self.relation == "<" else self.value > self.target


def read_figures(output: str) -> list[Figure]:
    lines = re.findall(r"^\d+: target\t(.*)\t(.*)\t(.*)\t([<>])\t(.*)$", output, re.MULTILINE)
    return sorted(Figure(test, what, float(value), relation, float(target))
                  for test, what, value, relation, target in lines)


def show(number: float) -> str:
    return f"{number:,.0f}" if number >= 100 else f"{number:.3g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path("build"), help="a folder in which the tests are built")
    parser.add_argument("--only", default="", metavar="PATTERN", help="of ctest's names, such as scheduling")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    done = subprocess.run(["ctest", "--test-dir", options.build, "--verbose", "--no-tests=error", "-L", "targets",
                           "-R", options.only or ".", f"-j{options.jobs}"], stdout=subprocess.PIPE, text=True)
    figures = read_figures(done.stdout)
    print("| Test | Figure | Is | Target | |\n| --- | --- | --- | --- | --- |")
    for figure in figures:
        print(f"| {figure.test} | {figure.what} | {show(figure.value)} | {figure.relation} {show(figure.target)} "
              f"| {'' if figure.is_met() else 'missed'} |")
    print(f"\n{sum(map(Figure.is_met, figures))} of {len(figures)} targets are met.")
    if done.returncode != 0:
        failures = re.findall(r"^\d+: \[  FAILED  \] (\S+) \(", done.stdout, re.MULTILINE)
        sys.exit(f"Some tests failed, or are not built, so figures may be missing: {' '.join(failures)}")


if __name__ == "__main__":
    main()
