#!/usr/bin/python3
"""Writes the test programs' .out files by running them under GHC."""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs import REPOSITORY, Program, find_programs


def regenerate(program: Program) -> bool:
    """Returns whether GHC built and ran the program."""
    environment = {**os.environ, "LC_ALL": "C.UTF-8"}
    with tempfile.TemporaryDirectory() as folder:
        binary = str(Path(folder) / "program")
        build = ["ghc", "-v0", "-w", "-outputdir", folder, "-o", binary]
        build += [f"-i{program.source.parent}:{REPOSITORY / 'ghc'}", str(program.source)]
        if subprocess.run(build, env=environment).returncode != 0:
            return False
        command = [binary, *program.arguments]
        run = subprocess.run(command, input=program.input, stdout=subprocess.PIPE, env=environment)
    if run.returncode == 0:
        program.file(".out").write_bytes(run.stdout)
    return run.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", nargs="?", default="", help="only programs whose names start so, such as library/")
    prefix = parser.parse_args().prefix
    chosen = [program for program in find_programs() if program.name.startswith(prefix) and program.follows_ghc]
    if not chosen:
        sys.exit(f"no program's name starts with '{prefix}'")
    with ThreadPoolExecutor(max_workers=8) as pool:
        failed = [program.name for program, done in zip(chosen, pool.map(regenerate, chosen)) if not done]
    if failed:
        sys.exit("failed under GHC: " + ", ".join(failed))


if __name__ == "__main__":
    main()
