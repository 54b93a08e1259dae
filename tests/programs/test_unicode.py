"""Data.Char gives GHC 9.0's answers for every code point."""

import subprocess

import pytest
from programs import LAZULI, REPOSITORY

FOLDER = REPOSITORY / "src" / "machine"


@pytest.mark.parametrize("command", [["runghc"], [LAZULI, "eval", "--memory=1G"]], ids=["ghc", "lazuli"])
def test_the_tables_are_what_data_char_gives(command):
    done = subprocess.run([*command, FOLDER / "UnicodeTables.hs"], input="", capture_output=True, text=True,
                          timeout=300, check=True)
    assert done.stdout == (FOLDER / "unicode_tables.inc").read_text()
