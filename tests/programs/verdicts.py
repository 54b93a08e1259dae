#!/usr/bin/python3
"""Small programs that the type checker must accept or refuse, with GHC 9.0's verdict on each.

Each file in verdicts/ holds many. A program starts with these lines:

    ==== its name
    -- ghc: refuses           or `prints TEXT`, or `fails`. Running this file records them
    -- error: TEXT            only if Lazuli refuses it: a part of its message
    -- known bug: TEXT        only if Lazuli does not yet do as it should

A line `---- Name` starts another module of the same program, and `---- Name.hs-boot` a file for GHC.
"""

import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

FILES = sorted((Path(__file__).resolve().parent / "verdicts").glob("*.txt"))
FOR_GHC = Path(__file__).resolve().parents[2] / "ghc"
# What Lazuli always has on.
GHC_EXTENSIONS = """FunctionalDependencies FlexibleContexts FlexibleInstances UndecidableInstances InstanceSigs
    KindSignatures StandaloneDeriving DerivingVia DeriveTraversable DeriveGeneric""".split()


@dataclass(frozen=True)
class Case:
    name: str
    ghc: str
    error: str | None
    known_bug: str | None
    source: str

    def write(self, folder: Path) -> Path:
        main, *others = re.split(r"^---- ([\w.-]+)\n", self.source, flags=re.M)
        for name, text in zip(others[::2], others[1::2]):
            (folder / (name if "." in name else f"{name}.hs")).write_text(text)
        (folder / "Main.hs").write_text(main)
        return folder / "Main.hs"

    def text(self, ghc: str) -> str:
        fields = {"ghc": ghc, "error": self.error, "known bug": self.known_bug}
        header = "".join(f"-- {key}: {value}\n" for key, value in fields.items() if value)
        return f"==== {self.name}\n{header}{self.source}"


def read_cases(file: Path) -> list[Case]:
    pattern = r"(.*)\n(?:-- ghc: (.*)\n)?(?:-- error: (.*)\n)?(?:-- known bug: (.*)\n)?((?s:.*))"
    texts = re.split(r"^==== ", file.read_text(), flags=re.M)[1:]
    return [Case(*match.groups()) for text in texts if (match := re.fullmatch(pattern, text))]


def verdict_of_output(output: str) -> str:
    return "prints " + output.rstrip("\n").replace("\n", "\\n")


def ask_ghc(case: Case) -> str:
    with tempfile.TemporaryDirectory() as folder:
        main = str(case.write(Path(folder)))
        options = ["-v0", "-w", f"-i{folder}:{FOR_GHC}", *(f"-X{name}" for name in GHC_EXTENSIONS)]
        if subprocess.run(["ghc", "-fno-code", *options, main], capture_output=True).returncode != 0:
            return "refuses"
        run = subprocess.run(["timeout", "10", "runghc", *options, main], input="", capture_output=True, text=True)
    return verdict_of_output(run.stdout) if run.returncode == 0 else "fails"


def main() -> None:
    for file in FILES:
        cases = read_cases(file)
        with ThreadPoolExecutor(max_workers=4) as pool:
            file.write_text("".join(map(Case.text, cases, pool.map(ask_ghc, cases))))


if __name__ == "__main__":
    main()
