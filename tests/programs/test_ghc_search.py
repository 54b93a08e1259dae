"""The `minimise` that is shipped for GHC ends as Lazuli's does."""

import subprocess

import pytest
from programs import LAZULI, REPOSITORY


@pytest.mark.parametrize("bound, code, text", [("sum xs `div` length xs", 1, "divide by zero"), ("sum xs", 0, "[4,4]")])
def test_a_bound_that_fails_is_not_passed_over(tmp_path, bound, code, text):
    source = tmp_path / "Main.hs"
    source.write_text("import Control.Parallel.Search\n"
                      f"main = print (minimise (\\xs -> {bound}) ((== 2) . length) (\\xs -> [xs ++ [4]]) [])\n")
    for command in ([LAZULI, "eval"], ["runghc", f"-i{REPOSITORY / 'ghc'}"]):
        done = subprocess.run([*command, source], input="", capture_output=True, text=True, timeout=300)
        assert (done.returncode, text in done.stdout + done.stderr) == (code, True), (command, done)
