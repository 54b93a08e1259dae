"""Generated pipelines of lists that fail just beyond what they need give GHC's results, however they run ahead."""

import os
import random
import subprocess

import pytest
from programs import LAZULI

SEEDS = range(*map(int, os.environ.get("STREAM_SEEDS", "0 4").split()))
PIPELINES = 16

PRELUDE = """
import Data.List
import System.Environment

hide :: a -> a
{-# NOINLINE hide #-}
hide x = x

-- Its cells and items are values, so a stream that reads it can run ahead.
ready :: [Int] -> [Int]
ready xs = foldl' (\\rest x -> x `seq` x : rest) [] (reverse xs)

merge :: [Int] -> [Int] -> [Int]
merge [] ys = ys
merge xs [] = xs
merge (x : xs) (y : ys) = if x <= y then x : merge xs (y : ys) else y : merge (x : xs) ys

data Chain = End | Link Int Chain

links :: [Int] -> Chain
links [] = End
links (x : xs) = if x `mod` 5 == 0 then links xs else Link (x - 1) (links xs)

unlinks :: Chain -> [Int]
unlinks End = []
unlinks (Link x rest) = x : unlinks rest
"""

# Each takes a list of Ints, in the scope of a number k.
STAGES = [
    "map (+ k)", "map (\\x -> x * x `mod` 101)", "filter odd", "filter (\\x -> x `mod` 13 /= k)",
    "(++ ready [k, 2])",
    "(ready [1 .. k] ++)", "take (3 * k)", "drop 2", "takeWhile (< 90)", "zipWith (-) [k ..]", "scanl (+) k",
    "delete k", "merge (ready [2, 5 .. 40])", "unlinks . hide . links", "insert k", "ready",
    "concatMap (\\x -> [x, x + 1])",
    "let go [] = []; go (x : xs) = (if x > k then x - k else x) : go xs in go",
    "let go _ [] = []; go s (x : xs) = let t = s + x in if even t then t : go t xs else go s xs in go 0",
    "let go (x : y : rest) = max x y : go (y : rest); go _ = [] in go",
    "\\xs -> take (length xs) (map (1000 `div`) (ready (map ((+ 1) . abs) xs ++ [0])))",
    "\\xs -> take (length xs) (map negate (hide (ready xs ++ error \"cell\")))",
    "\\xs -> take (length xs) (map (+ 1) (hide (ready xs ++ [error \"item\"])))",
    "\\xs -> zipWith const (hide (iterate (+ k) 1)) xs",
    "\\xs -> take 1 (filter (< 2) (hide [1 ..])) ++ xs",
]


def pipeline(rng, name):
    stages = [rng.choice(["({})", "(hide ({}))", "hide . ({})"]).format(rng.choice(STAGES)) for _ in range(4)]
    result = rng.choice(["sum", "length", "sum . take 3", "foldl (\\h x -> h * 31 + x) 0", "fromEnum . any (> 50)"])
    # In the second function, what follows the choice of a list is constant.
    return f"""
{name}, {name}c :: Int -> Int
{name} k = ({result}) ({" . ".join(stages)} $ hide (ready [1 .. 5 * k]))
{name}c n = let k = 4 in ({result}) (({rng.choice(STAGES)}) (if even n then [1 .. 9] else [3 .. 20]))
{{-# NOINLINE {name}c #-}}
"""


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_pipelines_agree_with_ghc_and_with_no_optimiser(tmp_path, seed):
    rng = random.Random(seed)
    names = [f"pipeline{i}" for i in range(PIPELINES)]
    calls = ", ".join(f"{name} k, {name}c k" for name in names)
    source = tmp_path / "Main.hs"
    source.write_text(PRELUDE + "".join(pipeline(rng, name) for name in names)
                      + f"main = getArgs >>= mapM_ (\\k -> print [{calls}]) . map read\n")
    sizes = ["0", "1", "2", "7", "30"]
    expected = subprocess.check_output(["runghc", source, *sizes], timeout=300)
    for options in ([], ["--no-optimise"]):
        command = [LAZULI, "eval", *options, source, "--", *sizes]
        assert subprocess.check_output(command, stdin=subprocess.DEVNULL, timeout=300) == expected, options
