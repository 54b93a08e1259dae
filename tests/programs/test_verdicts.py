"""The type checker refuses the programs in verdicts/ that it must, and the others print what GHC prints."""

import subprocess
from pathlib import Path

import pytest
from programs import LAZULI
from verdicts import FILES, Case, read_cases, verdict_of_output


@pytest.mark.parametrize("case", [case for file in FILES for case in read_cases(file)], ids=lambda case: case.name)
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
