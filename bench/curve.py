#!/usr/bin/python3
"""Draws docs/scaling.svg from the busy share of each search in the table in docs/scaling.md."""

import math
import re

from plot import DOCS

ROW = re.compile(r"^\| (\d+) \| ([\d,]+) \| `(\w+)[^|]*\|[^|]*\|[^|]*\| \**(\d+)%", re.MULTILINE)
COLOURS = {"queens": "#1f4fbf", "semigroups": "#c55a11"}
TARGET_PERCENT = 90


def x_of(threads: int) -> int:
    return round(120 + 110 * math.log2(threads / 64))


def y_of(percent: int) -> int:
    return 230 - 2 * percent


def main() -> None:
    rows = [(int(machines), int(threads.replace(",", "")), name, int(percent))
            for machines, threads, name, percent in ROW.findall((DOCS / "scaling.md").read_text())]
    parts = ['<svg xmlns="http://www.w3.org/2000/svg" width="660" height="270" font-family="sans-serif" '
             'font-size="12">', '<rect width="100%" height="100%" fill="white"/>']
    for percent in range(0, 101, 10):
        y, colour = y_of(percent), "black" if percent == TARGET_PERCENT else "#ccc"
        parts.append(f'<line x1="50" x2="620" y1="{y}" y2="{y}" stroke="{colour}"/>'
                     f'<text x="44" y="{y + 4}" text-anchor="end">{percent}%</text>')
    parts += [f'<text x="{x_of(threads)}" y="250" text-anchor="middle">{threads:,} threads</text>'
              for threads in sorted({row[1] for row in rows})]
    for number, (search, colour) in enumerate(COLOURS.items()):
        points = [(x_of(threads), y_of(percent)) for _, threads, name, percent in sorted(rows) if name == search]
        parts.append(f'<text x="{90 + 120 * number}" y="18" fill="{colour}">{search}</text><polyline fill="none" '
                     f'stroke="{colour}" points="{" ".join(f"{x},{y}" for x, y in points)}"/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>' for x, y in points]
    (DOCS / "scaling.svg").write_text("\n".join([*parts, "</svg>\n"]))


if __name__ == "__main__":
    main()
