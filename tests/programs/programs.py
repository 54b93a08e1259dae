"""Finds the test programs under this folder.

A program named X is X.hs, X.lhs, or a folder X with a Main.hs. These files lie beside it:

    X.out   its standard output, made with GHC by regenerate.py
    X.err   instead: it must fail, with each of these lines somewhere on standard error
    X.in    its standard input (optional)
    X.args  its arguments, quoted as for a shell (optional)

Under a folder named ghc_bugs, GHC is wrong, so the .out files are not made with it.
"""

import os
import shlex
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

PROGRAMS = Path(__file__).resolve().parent
REPOSITORY = PROGRAMS.parent.parent
LAZULI = Path(os.environ.get("LAZULI", REPOSITORY / "build/bin/lazuli")).absolute()


@dataclass(frozen=True)
class Program:
    source: Path
    stem: Path

    @property
    def name(self) -> str:
        return str(self.stem.relative_to(PROGRAMS))

    def file(self, suffix: str) -> Path:
        return self.stem.with_name(self.stem.name + suffix)

    def _contents(self, suffix: str) -> bytes:
        return self.file(suffix).read_bytes() if self.file(suffix).exists() else b""

    @property
    def must_fail(self) -> bool:
        return self.file(".err").exists()

    @property
    def follows_ghc(self) -> bool:
        return not self.must_fail and "ghc_bugs" not in self.stem.parts

    @property
    def arguments(self) -> list[str]:
        return shlex.split(self._contents(".args").decode())

    @property
    def input(self) -> bytes:
        return self._contents(".in")

    @property
    def output(self) -> bytes:
        return self.file(".out").read_bytes()

    @property
    def errors(self) -> list[str]:
        return self._contents(".err").decode().splitlines()


def find_programs(folder: Path = PROGRAMS) -> Iterator[Program]:
    for path in sorted(folder.iterdir()):
        if path.suffix in (".hs", ".lhs"):
            yield Program(path, path.with_suffix(""))
        elif (path / "Main.hs").exists():
            yield Program(path / "Main.hs", path)
        elif path.is_dir() and path.name != "conformance":
            yield from find_programs(path)
