"""Loops that do eight rounds at once give GHC's results at every length and overlap, and fail where plain ones do."""

import subprocess

import pytest
from programs import LAZULI

# Each is a loop from `low` to `high` over the arrays `a` and `b`, which may be one, with a number `k`.
UP, DOWN = "forM_ [low .. high] $ \\i -> ", "forM_ [high, high - 1 .. low] $ \\i -> "
EACH = "foldM (\\ !t i -> do {{ x <- readArray a i; y <- readArray b (i + k); return $! {} }}) 5 [low .. high]"
LOOPS = {
    "fills": UP + "writeArray a i (fromIntegral (3 * i + k))",
    "shifts": UP + "readArray b (i + k) >>= \\y -> writeArray a i (y + 1)",
    "falls": DOWN + "readArray b (i + k) >>= \\y -> writeArray a i (2 * y)",
    "mirrors": UP + "readArray b (high - i) >>= \\y -> writeArray a i y",
    "swaps": UP + "do { x <- readArray a i; y <- readArray b (i + k); writeArray a i y; writeArray b (i + k) x }",
    "rereads": UP + "do { writeArray a i (fromIntegral i); y <- readArray b (i + k); writeArray b (i + k) (-y) }",
    "relaxes": UP + "do { x <- readArray a i; y <- readArray b (i + k); when (y + 9 < x) (writeArray a i (y + 9)) }",
    "chooses": UP + "readArray b i >>= \\y -> writeArray a i (case y .&. 3 of { 0 -> 1; 2 -> y `shiftR` 2; _ -> -y })",
    "sums": EACH.format("t + fromIntegral x * fromIntegral y - i"),
    "counts": EACH.format("if x < y then t + 1 else t"),
    "bounds": EACH.format("min t (fromIntegral (max x y) + i)"),
    "mixes": EACH.format("t `xor` popCount (fromIntegral (x + y) :: Int)"),
    "finds": "let go i | i > high = return (-1) | otherwise = readArray a i >>= \\x -> "
             "if fromIntegral x .&. 31 == k .&. 31 then return i else writeArray b (i + k) x >> go (i + 1) in go low",
    "seeks": "let go i | i < low = return (-1) | otherwise = readArray a i >>= \\x -> "
             "if fromIntegral x .&. 31 == k .&. 31 then return i else go (i - 1) in go high",
}
# These carry something else from round to round, or leave after a write.
PLAIN = {
    "hashes": EACH.format("31 * t + fromIntegral (x + y)"),
    "keepsLast": EACH.format("fromIntegral (x + y)"),
    "caps": EACH.format("min 900 (t + fromIntegral x)"),
    "scans": "foldM (\\ !t i -> readArray a i >>= \\x -> writeArray b i (fromIntegral t) >> "
             "return (t + fromIntegral x)) 0 [low .. high]",
    "stops": "let go i = when (i <= high) $ do { x <- readArray a i; writeArray a i 0; "
             "when (x .&. 31 /= 3) (go (i + 1)) } in go low",
    "strides": DOWN + "when (2 * i < 60) (writeArray a (2 * i) 1)",
}
PROGRAM = """{{-# LANGUAGE BangPatterns, FlexibleContexts #-}}
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Bits
import Data.Int
import Data.List (foldl')
import Data.Word
import System.Environment

type Items s = STUArray s Int {item}

try :: (Items s -> Items s -> Int -> Int -> Int -> ST s Int) -> Bool -> Int -> Int -> Int -> ST s Int
try loop same k low high = do
  let noise seed = [fromIntegral (x `shiftR` 9) | x <- iterate (\\x -> x * 6364136223846793005 + 1) (seed :: Int)]
  a <- newListArray (-12, 60) (noise (high + k))
  b <- if same then return a else newListArray (-11, 70) (noise low)
  result <- loop a b k low high
  foldl' (\\h x -> 31 * h + fromIntegral x) result <$> ((++) <$> getElems a <*> getElems b)

main :: IO ()
main = do
  beyond <- map read <$> getArgs
  forM_ beyond $ \\high -> print (runST (try shifts False 3 0 high))
"""
TRIAL = """  print ("{0}", [runST (foldM (\\h n -> (+ 31 * h) <$> try {0} same k (n `mod` 3) n) 0 [-1 .. 42])
                 | same <- [False, True], k <- [-9 .. 9]])
"""
LOOP = """
{{-# NOINLINE {0} #-}}
{0} :: Items s -> Items s -> Int -> Int -> Int -> ST s Int
{0} !a !b !k !low !high = {2} ({1})
"""


def outcome(*command):
    done = subprocess.run(list(map(str, command)), input="", capture_output=True, text=True, timeout=300)
    return done.returncode, done.stdout, done.stderr


@pytest.mark.parametrize("item", ["Int", "Int32", "Word16", "Int8"])
def test_vector_loops_agree_with_ghc(tmp_path, item):
    source = tmp_path / "Main.hs"
    loops = LOOPS | PLAIN
    source.write_text(PROGRAM.format(item=item) + "".join(map(TRIAL.format, loops)) + "".join(
        LOOP.format(name, loop, "id" if "return" in loop else "(0 <$)") for name, loop in loops.items()))
    assert outcome("ghc", "-v0", "-O0", "-outputdir", tmp_path, "-o", tmp_path / "ghc", source) == (0, "", "")
    lazuli = [LAZULI, "eval", "--nursery", "4K", "--cache", tmp_path / "cache", source]
    assert outcome(*lazuli) == outcome(tmp_path / "ghc")
    failure = outcome(*lazuli, "--", 60, 80)
    assert failure[0] == 1 and "61 is not in" in failure[2]
    flat = outcome(f"{LAZULI}-compile", source, "--dump", "flat", "--only", "Main.")[1].split("\ncode.")
    vectorised = {name for name in loops if any(f": Main.{name}" in part and "lanewise" in part for part in flat)}
    assert vectorised == set(LOOPS)
