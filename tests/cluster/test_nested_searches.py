"""Under `eval`, searches nest to any depth, and `Par` keeps no result that nothing can read."""

import subprocess
from pathlib import Path

import pytest
from known_bugs import known_bug
from programs import LAZULI

PROGRAM = Path(__file__).parents[1] / "simulation" / "Nested.hs"


def evaluate(memory, *arguments):
    done = subprocess.run(["prlimit", "--cpu=30", LAZULI, "eval", f"--memory={memory}", PROGRAM, "--", *arguments],
                          capture_output=True, text=True, timeout=300)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


@pytest.mark.parametrize("kind, size", [("last", "20000"), ("first", "20000"), ("beside endless", "2000"),
                                        ("minimise", "30000000")])
def test_a_search_within_par_any_ends(kind, size):
    assert evaluate("1G", kind, size) == "True\n"


@pytest.mark.parametrize("kind", ["spawns", "unread spawns",
                                  pytest.param("listed spawns", marks=known_bug("a task keeps its whole action"))])
def test_a_spawned_task_does_not_keep_its_childrens_results(kind):
    assert evaluate("16M", kind, "500") == evaluate("1G", kind, "500")
