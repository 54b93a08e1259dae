#!/usr/bin/python3
"""Writes docs/library.md from the export lists in lib/."""

import re
import textwrap
from pathlib import Path

from programs import REPOSITORY

LIBRARY = REPOSITORY / "lib"
MANUAL = REPOSITORY / "docs/library.md"

INTRODUCTION = """\
# The library

Each name has the type, the meaning and the laziness that it has in GHC 9.0, with Debian 12's packages: vector 0.12.3.1,
random 1.2.1.1, hashable 1.3.5.0, unordered-containers 0.2.17.0 and text 1.2.5.0. So seeded random numbers, hashes and
the order of a `HashMap` are GHC's too. A type or class is followed by its constructors or methods.
`tests/programs/library_manual.py` writes this page from the source in `lib/`.

Results differ from GHC's in these places:

| Where | Difference |
| --- | --- |
| `Floating` and `atan2` | None, if GHC has the GNU C library 2.36 and x86-64-v3. Elsewhere its own last bit varies |
| `compare` on `IntSet` | The order of the ascending lists. GHC 9.0 errs for some keys outside 0 to 63 |
| A strict fold or a test for a submap, over undefined values | The order of evaluation can decide which fails |
| `unsafeAt`, `unsafeRead`, `unsafeWrite`; `unsafeFreeze`, `unsafeThaw` | Check the index; copy |
| Other `unsafe` functions on vectors | Do as the safe ones |
| `PrimMonad m`, `PrimState m` | Only in signatures. `m` is `ST s`, `IO` or transformers over them |
| `zip` and `unzip` of unboxed vectors | Copy, unless they fuse. The parts of a tuple are stored side by side |
| `Unbox`, `Vector`, `MVector`, `Uniform`, `UniformRange` | No instances but the library's |
| Inserting an equal key in a `HashMap` | Replaces it. GHC keeps the old if both values are at one address |
| `castDoubleToWord64`, `hash` | Every NaN has the bits of `0 / 0` |
| `toChunks` of lazy `Text` from input | Chunks of about 32 kB. GHC's depend on how the bytes arrive |
| `toChunks` of what a builder of `Text` makes | Other chunks |
| `numCapabilities` | Always 64, since an answer must not depend on the cluster |
| The global generator | Starts as `mkStdGen` of `--seed`, which is 0 by default. `initStdGen` is `newStdGen` |
| `runPar` | Fails if any task fails or waits for ever, even one that the result does not need |
| `==` on `IVar`s of two `runPar`s | May be `True` |
| A `CallStack` | Has no calls from the library, or from derived instances. A failure shows the first and last 100 |
| The column of the call `(f) x` | That of `f`, where GHC gives the parenthesis |
| `HasCallStack` on a method | Holds even in an instance whose own signature leaves it out |
| A call's `SrcLoc` | The package is `main`, the file has no folder, and the column skips `(`. Reading the end fails |
| A new encoding after `hClose` or any `hGetContents` | Fails. In GHC it applies to what is not yet evaluated |
| `getProgName` | Always `"Main"` |
| `isProperSubmapOf` on `IntMap` | Always right. GHC 9.0 sometimes says `False` wrongly |
"""

OPERATOR = r"\([^\w\s(),]+\)"
NAME = rf"(?:[\w'#]+|{OPERATOR})"
PARTS = rf" \((?:{NAME}|[., ])*\)"
EXPORT = re.compile(rf"-- \* (?P<heading>.*)|module (?P<module>[\w.]+)|(?P<name>{NAME})(?P<parts>{PARTS})?")


def source_of(module: str) -> str:
    return (LIBRARY / (module.replace(".", "/") + ".hs")).read_text()


def module_name(path: Path) -> str:
    return ".".join(path.relative_to(LIBRARY).with_suffix("").parts)


def public_modules() -> list[str]:
    names = [module_name(path) for path in LIBRARY.rglob("*.hs")]
    return ["Prelude", *sorted(name for name in names if name != "Prelude" and not name.startswith("Lazuli."))]


def constructor_of(choice: str) -> str:
    infix = re.search(r" (:[^\w\s:]+) ", choice)
    return f"({infix[1]})" if infix else choice.split()[0]


def parts_of(name: str, module: str) -> list[str]:
    """The methods of a class, or the constructors and fields of a type. The module's own comes first, and then
    those that it imports."""
    imported = re.findall(r"^import (?:qualified )?([\w.]+)", source_of(module), re.MULTILINE)
    names = sorted(map(module_name, sorted(LIBRARY.rglob("*.hs"))), key=lambda other: other not in imported)
    everything = "\n".join(map(source_of, [module, *names]))
    if found := re.search(rf"^class (?:.* => )?{name} [^=\n]*where\n((?:  .*\n)*)", everything, re.MULTILINE):
        return [method for line in re.findall(r"^  (.*?) ::", found[1], re.MULTILINE) for method in line.split(", ")]
    found = re.search(rf"^(?:data|newtype) {name}\b[^=]*=(.*(?:\n  \|.*)*)", everything, re.MULTILINE)
    assert found, f"{name} is not declared in lib/"
    constructors = [constructor_of(choice.split(" => ")[-1]) for choice in found[1].split(" | ")]
    return constructors + re.findall(r"(\w+) ::", found[1])


def export_list(module: str) -> list[re.Match[str]]:
    header = re.search(r"^module [\w.]+\s+\((.*?)\) where$", source_of(module), re.MULTILINE | re.DOTALL)
    assert header, f"{module} has no export list"
    return list(EXPORT.finditer(header[1]))


def subordinates(export: re.Match[str], module: str) -> list[str]:
    parts = export["parts"]
    if not parts:
        return []
    return parts_of(export["name"], module) if parts == " (..)" else parts[2:-1].split(", ")


def exported_names(module: str) -> list[str]:
    """Leaves out the names of a module that is exported whole."""
    exports = [export for export in export_list(module) if export["name"]]
    return [name for export in exports for name in [export["name"], *subordinates(export, module)]]


def describe(export: re.Match[str], module: str) -> str:
    if export["module"]:
        return f"Everything in `{export['module']}`"
    parts = ", ".join(f"`{part}`" for part in subordinates(export, module))
    return f"`{export['name']}`" + (f" ({parts})" if parts else "")


def section(module: str) -> str:
    groups: list[tuple[str, list[str]]] = [("", [])]
    for export in export_list(module):
        if export["heading"]:
            groups.append((f"**{export['heading']}:** ", []))
        else:
            groups[-1][1].append(describe(export, module))
    summary = re.findall(r"^-- \| (.*?\.)(?: |$)", source_of(module), re.MULTILINE)[0].replace('"', "`")
    lines = [f"- {title}{', '.join(names)}" for title, names in groups if names]
    items = [textwrap.fill(line, 120, subsequent_indent="  ") for line in lines]
    return "\n".join([f"## {module}", "", summary, "", *items, ""])


def manual() -> str:
    return "\n".join([INTRODUCTION, *map(section, public_modules())])


if __name__ == "__main__":
    MANUAL.write_text(manual())
