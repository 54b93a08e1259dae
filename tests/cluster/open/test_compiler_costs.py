"""The compiler takes time in proportion to a program, and its code does no work twice."""

import subprocess
from pathlib import Path

import compile_time
import pytest
from known_bugs import TRIES, known_bug
from programs import LAZULI


@known_bug("a definition is not cut where many variables are live")
def test_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    for _ in TRIES:
        for count in 1000, 250:
            assert processor_seconds(10 * count) < 12 * processor_seconds(count)


@known_bug("the list is fused into a loop that is taken to run once")
@pytest.mark.parametrize("walked", ["primes", "(if n >= 0 then primes else [])"], ids=["named", "chosen"])
def test_a_named_list_that_a_repeated_action_walks_is_computed_once(program, walked):
    source = program(f"""
import Control.Monad
import Debug.Trace
main = do
  n <- length <$> getContents
  let primes = filter (\\k -> trace "work" (all ((/= 0) . mod k) [2 .. k - 1])) [n + 100 .. n + 109]
  replicateM_ (n + 5) (forM_ {walked} print)
""")
    done = subprocess.run([LAZULI, "eval", source], input=b"", capture_output=True, timeout=120, check=True)
    assert done.stderr.decode().splitlines().count("work") == 10


@known_bug("the filter is fused into the action, which then holds its source")
def test_a_repeated_action_does_not_keep_a_source_that_cannot_fuse(program):
    source = program("""
import Control.Monad
score :: Int -> Int
score n = if n < 10 then n else n `rem` 10 + score (n `quot` 10)
main = do
  n <- length <$> getContents
  let scores = map score [n .. 10000000]
      best = filter (> 62) (tail scores)
  replicateM_ 2 (mapM_ print best)
""")
    done = subprocess.run([LAZULI, "eval", "--memory", "64M", source], input=b"", capture_output=True, timeout=120)
    assert done.stdout == b"63\n63\n"


def assert_ends_soon(source):
    """Made in each turn, the search would take 10^12 steps."""
    done = subprocess.run(["prlimit", "--cpu=5", LAZULI, "eval", source], input=b"", capture_output=True, timeout=120)
    assert done.returncode == 0


@known_bug("only numbers are kept of a shared start")
def test_the_search_of_a_chosen_range_that_gives_a_list_is_made_once(program):
    assert_ends_soon(program("""
describe :: Int -> String
describe m = unwords (map show (filter (\\k -> k * k `rem` 3999971 == 4) range))
  where range = if odd m then [1 .. 4000000] else [1 .. 5000000 :: Int]
main = getContents >>= \\text -> print (length (concatMap describe [length text .. 250000]))
"""))


def test_a_filtered_range_that_concat_map_reads_is_searched_once(program):
    assert_ends_soon(program("""
main = do
  n <- (\\text -> 5000015 + length text) <$> getContents
  print (sum [length (concatMap (\\x -> [x, i]) (filter (\\d -> n `rem` d == 0) [1 .. n])) | i <- [1 .. 200000]])
"""))


@known_bug("the count is not seen to be the same in each turn")
def test_a_count_of_lists_that_a_named_function_makes_is_made_once(program):
    assert_ends_soon(program("""
pair i x = [x, i]
main = do
  n <- (\\text -> 5000015 + length text) <$> getContents
  print (sum [length (concatMap (pair i) (filter (\\d -> n `rem` d == 0) [1 .. n])) | i <- [1 .. 200000]])
"""))
