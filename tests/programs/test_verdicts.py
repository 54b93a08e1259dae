"""The type checker refuses the programs in verdicts/ that it must, and the others print what GHC prints."""

import subprocess
import sys
from pathlib import Path

import pytest
from programs import LAZULI, REPOSITORY
from verdicts import FILES, Case, read_cases, verdict_of_output

sys.path.append(str(REPOSITORY / "tests/cluster"))
from known_bugs import known_bug  # noqa: E402

CASES = [
    pytest.param(case, id=case.name, marks=[known_bug(case.known_bug)] if case.known_bug else [])
    for file in FILES
    for case in read_cases(file)
]


@pytest.mark.parametrize("case", CASES)
def test_verdict(case: Case, tmp_path: Path) -> None:
    result = subprocess.run(
        [LAZULI, "eval", case.write(tmp_path)], input="", capture_output=True, text=True, timeout=120
    )
    if case.error is None:
        assert result.returncode == 0, result.stderr
        assert verdict_of_output(result.stdout) == case.ghc
    else:
        assert result.returncode == 1, result.stderr
        assert case.error in result.stderr.partition("\n")[0]
