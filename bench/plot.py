#!/usr/bin/python3
"""Draws docs/performance.svg from the column of ratios in the table of searches in docs/performance.md."""

import math
from pathlib import Path

DOCS = Path(__file__).resolve().parents[1] / "docs"
# A column's heading, its legend, and how its marks are drawn.
SERIES = [("Ratio", "One node of 32 threads against GHC -N32", 'r="5" fill="#1f4fbf"')]
TICKS = [0.0625, 0.125, 0.25, 0.5, 1, 2, 4, 8, 16]
ROW_PIXELS = 15
TOP_PIXELS = 44


def read_ratios() -> dict[str, dict[str, float]]:
    """By heading, then by program. A cell that gives only a bound is drawn at that bound."""
    ratios: dict[str, dict[str, float]] = {heading: {} for heading, _, _ in SERIES}
    headings: list[str] = []
    for line in (DOCS / "performance.md").read_text().splitlines():
        cells = [cell.strip(" *") for cell in line.split("|")[1:-1]]
        if not cells or cells[0] == "Program":
            headings = cells
        elif cells[0] != "---":
            for heading, cell in zip(headings, cells):
                if heading in ratios and cell:
                    ratios[heading][cells[0]] = float(cell.split()[-1])
    return ratios


def x_of(ratio: float) -> int:
    return round(370 + 62 * math.log2(max(ratio, TICKS[0])))


def main() -> None:
    ratios = read_ratios()
    first = ratios[SERIES[0][0]]
    measured = {name for series in ratios.values() for name in series}
    names = sorted(measured, key=lambda name: (-first.get(name, 0), name))
    bottom = TOP_PIXELS + ROW_PIXELS * len(names)
    parts = [f'<svg xmlns="http://www.w3.org/2000/svg" width="660" height="{bottom + 44}" font-family="sans-serif" '
             'font-size="12">', '<rect width="100%" height="100%" fill="white"/>',
             f'<text x="370" y="{bottom + 34}" text-anchor="middle">GHC\'s time over Lazuli\'s (more is better)</text>']
    for tick in TICKS:
        x, colour = x_of(tick), "black" if tick == 1 else "#ccc"
        parts.append(f'<line x1="{x}" x2="{x}" y1="32" y2="{bottom}" stroke="{colour}"/>'
                     f'<text x="{x}" y="{bottom + 14}" text-anchor="middle">{tick:g}</text>')
    rows = {name: TOP_PIXELS + ROW_PIXELS * number for number, name in enumerate(names)}
    parts += [f'<text x="110" y="{y + 4}" text-anchor="end">{name}</text>' for name, y in rows.items()]
    for number, (heading, legend, style) in enumerate(SERIES):
        x = 130 + 230 * number
        parts.append(f'<circle cx="{x}" cy="16" {style}/><text x="{x + 10}" y="20">{legend}</text>')
        parts += [f'<circle cx="{x_of(ratio)}" cy="{rows[name]}" {style}/>' for name, ratio in ratios[heading].items()]
    (DOCS / "performance.svg").write_text("\n".join([*parts, "</svg>\n"]))


if __name__ == "__main__":
    main()
