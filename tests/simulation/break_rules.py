#!/usr/bin/python3
"""Breaks each rule of the protocols in turn, in a copy of the tree, and checks that the simulator or a test notices.

examples:
  tests/simulation/break_rules.py
  tests/simulation/break_rules.py rejoin loop --scratch /tmp/broken

The patches are in broken_rules.toml. Each rule's seeds, or its test, must pass unpatched and fail patched.
"""

import argparse
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]
Rule = dict[str, Any]


class Tree:
    """A copy of the tracked files, with a build of its own."""

    def __init__(self, folder: Path, jobs: int) -> None:
        self.folder = folder
        self.jobs = jobs
        names = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=SOURCE, text=True)
        for copy in [*folder.glob("src/**/*"), *folder.glob("tests/**/*")]:
            if copy.is_file() and not (SOURCE / copy.relative_to(folder)).exists():
                copy.unlink()
        for name in names.splitlines():
            original, copy = SOURCE / name, folder / name
            if original.is_file() and not (copy.exists() and copy.read_bytes() == original.read_bytes()):
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(original, copy)
        self.call("cmake", "-S", ".", "-B", "build", "-G", "Ninja", "-DCMAKE_C_COMPILER=clang-19",
                  "-DCMAKE_CXX_COMPILER=clang++-19")

    def call(self, *command: str) -> None:
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit((done.stdout + done.stderr)[-4000:])

    @contextmanager
    def patched(self, rule: Rule) -> Iterator[None]:
        path = self.folder / rule["file"]
        text = path.read_text()
        if text.count(rule["old"]) != 1:
            sys.exit(f"the patch for {rule['name']} no longer applies to {rule['file']}")
        path.write_text(text.replace(rule["old"], rule["new"]))
        try:
            yield
        finally:
            path.write_text(text)

    def command_of(self, rule: Rule) -> tuple[str, ...]:
        if "simulate" in rule:
            return "simulate", "--stop", f"--workers={self.jobs}", *shlex.split(rule["simulate"])
        program, name = rule["test"].split()
        return program, f"--gtest_filter={name}"

    def complaint(self, command: tuple[str, ...]) -> str | None:
        """Gives what the program says if it fails."""
        self.call("ninja", "-C", "build", f"-j{self.jobs}", command[0])
        done = subprocess.run([f"build/bin/{command[0]}", *command[1:]], cwd=self.folder, capture_output=True,
                              text=True, errors="replace")
        if done.returncode == 0:
            return None
        lines = done.stdout.splitlines()
        first = next((line for line in lines if line.startswith(("seed ", "[  FAILED"))), lines[-1])
        return first.split(" after ")[0][:100]


def check(tree: Tree, rules: list[Rule]) -> bool:
    for command in sorted(set(map(tree.command_of, rules))):
        if complaint := tree.complaint(command):
            sys.exit(f"{shlex.join(command)} fails with no rule broken: {complaint}")
    missed = 0
    for rule in rules:
        with tree.patched(rule):
            complaint = tree.complaint(tree.command_of(rule))
        print(f"| {rule['rule']} | {complaint or 'NOT CAUGHT'} |", flush=True)
        missed += complaint is None
    print(f"{len(rules) - missed} of {len(rules)} caught")
    return missed == 0


def main() -> None:
    rules = tomllib.loads((HERE / "broken_rules.toml").read_text())["rules"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="only these rules")
    parser.add_argument("--scratch", type=Path, help="keep the copy and its build here, for the next run")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    if unknown := set(options.names) - {rule["name"] for rule in rules}:
        parser.error(f"no such rule: {', '.join(sorted(unknown))}")
    with tempfile.TemporaryDirectory() as temporary:
        tree = Tree(options.scratch or Path(temporary), options.jobs)
        sys.exit(0 if check(tree, [rule for rule in rules if rule["name"] in options.names] or rules) else 1)


if __name__ == "__main__":
    main()
