"""A top-level stream is freed behind its last reader, alone and on a cluster."""

from pathlib import Path

import pytest

COUNT = 20_000_000
STREAM = "xs :: [Int]\nxs = 1 : map (\\x -> x * 3 `mod` 1000003) xs\n"
READERS = {
    "noinline": f"{{-# NOINLINE xs #-}}\nmain = print (xs !! {COUNT})\n",
    "after a loop": f"main = print (sum (map (xs !!) [1 .. 5000]) * 0 + xs !! {COUNT})\n",
    "after output": f"main = mapM_ (\\k -> putStr (take (xs !! k * 0) \"x\")) [1 .. 50] >> print (xs !! {COUNT})\n",
    "at the end of a loop": f"f 0 = xs\nf n = xs !! n : f (n - 1)\nmain = print (f 9 !! {COUNT + 9})\n",
}


@pytest.mark.parametrize("reader", READERS)
def test_a_stream_of_480_mb_fits_in_64(lazuli, cluster, program, reader):
    source = program(STREAM + READERS[reader])
    expected = f"{pow(3, COUNT, 1000003)}\n"
    assert lazuli.ok("eval", "--memory=64M", source) == expected
    assert cluster.ok("run", "--memory=64M", source) == expected


LITERAL_LOOPS = {
    "forM_": ("forM_ [10, 100, n] (print . total)", "143\n36749239\n2500144502994\n"),
    "map": ("print (map total [10, n])", "[143,2500144502994]\n"),
    "sum": ("print (sum (map total [10, n]))", "2500144503137\n"),
    "after another": ("forM_ [1, 10] (print . total) >> forM_ [1, n] (print . total)", "1\n143\n1\n2500144502994\n"),
}


@pytest.mark.parametrize("loop", LITERAL_LOOPS)
def test_a_stream_is_freed_in_the_last_turn_of_a_loop_over_a_literal_list(lazuli, program, loop):
    action, expected = LITERAL_LOOPS[loop]
    source = program(
        "import Control.Monad\nimport Data.List\nimport System.Environment\nstream :: [Int]\n"
        "stream = 1 : 1 : zipWith (\\a b -> (a + b) `mod` 1000003) stream (tail stream)\n"
        "total k = foldl' (+) 0 (take k stream)\n"
        f"main = getArgs >>= \\[text] -> let n = read text in {action}\n"
    )
    assert lazuli.ok("eval", "--memory=32M", source, "--", 5_000_000) == expected


def test_so_is_one_that_the_loops_own_lambda_reads(lazuli):
    source = Path(__file__).with_name("programs") / "StreamInLoop.hs"
    assert lazuli.ok("eval", "--memory=32M", source, "--", 5_000_000) == "143\n36749239\n2500144502994\n"


def test_a_list_whose_tail_is_not_its_last_field_takes_few_round_trips(lazuli, make_cluster):
    length = 40_000
    words = [Path(__file__).parent / "programs/TailFirst.hs", "--", str(length)]
    cluster = make_cluster(3, "--threads", 1)
    job = cluster.submit(*words)
    assert cluster.ok("result", "--wait", job) == lazuli.ok("eval", *words)
    stats = cluster.status(job)["stats"]
    assert 0 < stats["fetch_round_trips"] < stats["sparks_stolen"] * length / 100


UNREAD = """\
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment
{-# NOINLINE spin #-}
spin, never :: Int -> Int
spin s = foldl' (\\a i -> (a * 31 + i) `mod` 1000003) s [1 .. 20000000]
never x = if x < 0 then x else never ((x * 31 + 1) `mod` 1000003)
main = do
  [n, gap] <- map read <$> getArgs
  let from s = s `seq` [if i `mod` gap == 0 then never (s + i) else s * i `mod` 1009 | i <- [1 ..]]
      lists = parMap rseq (from . spin) [1 .. 8]
  print (foldr seq () lists `seq` [sum [x | (i, x) <- zip [1 .. n] l, i `mod` gap /= 0] | l <- lists])
"""


def test_an_idle_node_that_evaluates_ahead_gives_up_an_endless_element(lazuli, make_cluster, program):
    cluster = make_cluster(3, "--threads", 1, "--node-memory", "1G", "--link-round-trip", 10)
    job = program(UNREAD), "--", 60000, 5000
    assert cluster.ok("run", "--time-limit=60", *job) == lazuli.ok("eval", *job)
