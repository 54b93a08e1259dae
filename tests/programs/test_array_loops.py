"""Generated loops over arrays give GHC's results, and fail at the same place with or without the optimiser."""

import os
import subprocess

import pytest
from array_programs import program
from programs import LAZULI

KERNELS = 4
SEEDS = range(*map(int, os.environ.get("ARRAY_SEEDS", "0 8").split()))


def outcome(*command):
    done = subprocess.run(list(map(str, command)), input="", capture_output=True, text=True, timeout=300)
    return done.returncode, done.stdout, done.stderr


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_loops_agree_with_ghc_and_with_no_optimiser(tmp_path, seed):
    source = tmp_path / "Main.hs"
    source.write_text(program(seed, KERNELS))
    assert outcome("ghc", "-v0", "-O0", "-outputdir", tmp_path, "-o", tmp_path / "ghc", source) == (0, "", "")
    lazuli = [LAZULI, "eval", "--nursery", "256K", "--cache", tmp_path / "cache", source]
    for size, wrong in [(1, -1), (14 + seed % 4, -1), *((3 + kernel, kernel) for kernel in range(KERNELS))]:
        optimised = outcome(*lazuli, "--", size, wrong)
        assert optimised[:2] == outcome(tmp_path / "ghc", size, wrong)[:2], (size, wrong, optimised)
        assert optimised == outcome(*lazuli, "--no-optimise", "--", size, wrong), (size, wrong)
        assert ("is not in" in optimised[2]) == (wrong >= 0), optimised
