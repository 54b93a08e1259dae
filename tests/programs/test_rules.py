"""Programs that aim at the optimiser's rules give the values and the error of their unoptimised runs.

LAZULI_SEEDS=FIRST:END chooses other programs.
"""

import os
import re
import subprocess

import pytest
from programs import LAZULI
from rule_programs import loops, terms

SEEDS = range(*map(int, os.environ.get("LAZULI_SEEDS", "0:10").split(":")))


def outcome(*command):
    done = subprocess.run(list(map(str, command)), input="", capture_output=True, text=True, timeout=300)
    return done.returncode, done.stdout, done.stderr


def written(folder, text):
    (folder / "Main.hs").write_text(text)
    return folder / "Main.hs"


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("generate, last", [(loops, '("loop9",'), (terms, "the end, with")], ids=["loops", "terms"])
def test_the_optimiser_changes_no_value_and_no_error(tmp_path, generate, last, seed):
    source = written(tmp_path, generate(seed))
    expected = outcome(LAZULI, "eval", "--no-optimise", source)
    assert last in expected[2]
    assert outcome(LAZULI, "eval", "--nursery=16K", source) == expected


def dumps(folder, generate, *options):
    sources = (written(folder, generate(seed)) for seed in range(3))
    return "\n".join(outcome(f"{LAZULI}-compile", source, "--only", "Main.", *options)[1] for source in sources)


def test_a_third_of_the_loops_do_eight_rounds_at_once(tmp_path):
    procedures = dumps(tmp_path, loops, "--dump", "flat").split("\ncode.")
    assert sum(": Main.loop" in code and "lanewise" in code for code in procedures) >= 10


def test_the_terms_reach_the_rules_that_leave_a_name(tmp_path):
    assert "dropWhileFusing" in dumps(tmp_path, terms, "--dump", "core", "--dump-after", "normalise")
    text = dumps(tmp_path, terms, "--dump", "core", "--dump-after", "early-exits")
    assert re.search(r"early_exit\d+s''", text) and "Exit" in text
