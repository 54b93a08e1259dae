#!/usr/bin/python3
"""Times programs with each hint off by itself, and prints what each hint is worth. Every answer is checked.

examples:
  bench/hints.py searches                                  every hint, on eight nodes of four threads
  bench/hints.py searches:kalah,topspin --hints shares,stalls --runs 3

A row has the times with its hint off, over those with every hint on: their geometric mean, and the two largest. So a
hint that earns its place has a figure over 1. The row "(none)" is a second timing with every hint on, which shows the
noise. A run that was stopped or failed counts as the limit.
"""

import argparse
import re
import signal
import statistics
import sys

import layouts
from contenders import Layout


def declared_hints() -> list[str]:
    sources = (path.read_text() for path in (layouts.BENCH.parent / "src").rglob("*") if path.suffix in (".h", ".cc"))
    return sorted(name for text in sources for name in re.findall(r'^(?:\w+ )*Hint k\w+\{"(\w+)"\}', text, re.M))


def time_switches(options: argparse.Namespace, switches: str) -> list[float]:
    """Gives each program's median, and prints the runs that failed."""
    runs = [layouts.time_layout(options, options.layout, switches) for _ in range(options.runs)]
    for outcomes in runs:
        for case, outcome in zip(options.cases, outcomes):
            if outcome.error:
                options.failures += 1
                print(f"{case.workload.name} {switches}: {outcome.error[:120]}")
    return [statistics.median(outcome.seconds for outcome in outcomes) for outcomes in zip(*runs)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hints", type=lambda text: text.split(","), default=declared_hints(), metavar="NAME,...")
    parser.add_argument("--layout", type=Layout.parse, default=Layout.parse("8x4"), metavar="NxT")
    options = layouts.parse_cases(parser)
    if unknown := set(options.hints) - set(declared_hints()):
        parser.error(f"no hint is named {', '.join(sorted(unknown))}")
    options.failures = 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the clusters are stopped.

    names = [case.workload.name.split("/")[-1] for case in options.cases]
    usual = time_switches(options, "")
    print("seconds:", *(f"{name} {seconds:.2f}" for name, seconds in zip(names, usual)), flush=True)
    for hint in [*options.hints, ""]:
        ratios = [off / on for off, on in zip(time_switches(options, hint and f"-{hint}"), usual)]
        worst = sorted(zip(ratios, names), reverse=True)[:2]
        print(hint or "(none)", f"{statistics.geometric_mean(ratios):.2f}",
              *(f"{name} {ratio:.1f}" for ratio, name in worst), flush=True)
    return 1 if options.failures else 0


if __name__ == "__main__":
    sys.exit(main())
