"""The compiler takes time in proportion to a program, and its code keeps no needless data."""

import subprocess
from pathlib import Path

import compile_time
from known_bugs import known_bug
from programs import LAZULI


@known_bug("K27", "a definition is not cut where many variables are live", sometimes=True)
def test_k27_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    assert processor_seconds(2500) < 12 * processor_seconds(250)


@known_bug("user-54", "the costly list stays in place of the short one, whose inner generator reads it")
def test_user_54_a_list_that_an_inner_generator_reads_once_is_not_kept(program):
    source = program("""
import Control.Monad
score :: Int -> Int
score n = if n < 10 then n else n `rem` 10 + score (n `quot` 10)
main = do
  n <- length <$> getContents
  let scores = map score [n .. 10000000]
      best = [s | k <- [63], s <- scores, s == k]
  replicateM_ 2 (mapM_ print best)
""")
    done = subprocess.run([LAZULI, "eval", "--memory", "64M", source], input=b"", capture_output=True, timeout=120)
    assert done.stdout == b"63\n63\n"
