"""Every program here gives GHC's output under `lazuli eval`, or fails as its .err file says."""

import os
import re
import subprocess

import pytest
from programs import LAZULI, Program, find_programs

TIMEOUT_SECONDS = 120
PROGRAMS = list(find_programs())
SUCCEEDING = [program for program in PROGRAMS if not program.must_fail]
FAILING = [program for program in PROGRAMS if program.must_fail]
MUTATING = [program for program in SUCCEEDING if re.search(rb"runST|IORef|fromListWith", program.source.read_bytes())]


def name_of(program: Program) -> str:
    return program.name


def evaluate(program: Program, *options: str, **environment: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(
        [str(LAZULI), "eval", *options, str(program.source), "--", *program.arguments],
        input=program.input,
        capture_output=True,
        env={**os.environ, **environment},
        timeout=TIMEOUT_SECONDS,
    )


def assert_prints_expected(program: Program, result: subprocess.CompletedProcess[bytes]) -> None:
    assert result.returncode == 0, result.stderr.decode(errors="replace")
    assert result.stdout.split(b"\n") == program.output.split(b"\n")


@pytest.mark.parametrize("program", SUCCEEDING, ids=name_of)
def test_prints_what_ghc_prints(program: Program) -> None:
    assert_prints_expected(program, evaluate(program))


@pytest.mark.parametrize("program", SUCCEEDING, ids=name_of)
def test_survives_constant_collection(program: Program) -> None:
    assert_prints_expected(program, evaluate(program, LAZULI_NURSERY_BYTES="4096"))


@pytest.mark.parametrize("program", MUTATING, ids=name_of)
def test_survives_constant_evacuation(program: Program) -> None:
    assert_prints_expected(program, evaluate(program, LAZULI_NURSERY_BYTES="4096", LAZULI_SWITCHES="+edens"))


@pytest.mark.parametrize("program", FAILING, ids=name_of)
def test_fails_with_its_message(program: Program) -> None:
    result = evaluate(program)
    message = result.stderr.decode(errors="replace")
    assert result.returncode == 1, message
    assert [line for line in program.errors if line not in message] == [], message
