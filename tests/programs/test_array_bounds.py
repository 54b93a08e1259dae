"""No instance, bounds or broken precondition lets a program reach outside an array."""

import subprocess

import pytest
from programs import LAZULI

WIDE_BOUNDS = """
import Data.Array
main = do
  let a = listArray ((minBound, minBound), (maxBound - 1, maxBound - 1)) ["x"] :: Array (Int, Int) String
  putStrLn (a ! (minBound, minBound + 1000000000000))
"""

# Its rangeSize, index and inRange do not agree.
LYING_INDEX = """
import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
newtype I = I Int deriving (Eq, Ord)
instance Ix I where
  range (I a, I b) = map I [a .. b]
  index _ (I i) = i
  inRange _ _ = True
  rangeSize _ = 2
main = print $ (! I 0) $ runSTUArray $ do
  m <- thaw (listArray (I 0, I 1) [1, 2] :: UArray I Int)
  forM_ [0 .. 99999999] $ \\i -> writeArray m (I i) 7
  return m
"""

# The array is made with the library's instance for pairs, and thawed with the program's.
OTHER_INSTANCE = """{-# LANGUAGE FlexibleInstances #-}
import Control.Monad
import Data.Array
import Data.Array.ST
newtype I = I Int deriving (Eq, Ord, Ix)
instance {-# INCOHERENT #-} Ix (I, I) where
  range _ = []
  index _ (I i, _) = i
  inRange _ _ = True
  rangeSize _ = 100000000
make :: (Ix a, Ix b) => a -> b -> Array (a, b) Int
make a b = listArray ((a, b), (a, b)) [1]
main = print $ (! (I 0, I 0)) $ runSTArray $ do
  m <- thaw (make (I 0) (I 0))
  forM_ [0 .. 99999999] $ \\i -> writeArray m (I i, I 0) 7
  return m
"""

EQUAL_BOUNDS = """
import Data.Array
newtype I = I Int
instance Eq I where _ == _ = True
instance Ord I where compare _ _ = EQ
instance Ix I where
  range (I a, I b) = map I [a .. b]
  index (I a, _) (I c) = c - a
  inRange (I a, I b) (I c) = a <= c && c <= b
row n = listArray (I 0, I n) (repeat "x")
main = do
  n <- length <$> getContents
  print (row (n + 100000) == row n, row n == row (n + 9), compare (row (n + 100000)) (row n))
"""

DERIVED_INDEX = """
import Data.Array
data Cell = Cell Int Bool deriving (Eq, Ord, Ix)
main = do
  n <- length <$> getContents
  print (listArray (Cell 0 False, Cell 1 True) "abcd" ! Cell (n + 2) False)
"""


@pytest.fixture(params=[[], ["--no-optimise"]], ids=["optimised", "plain"])
def evaluate(request, tmp_path):
    def run(text):
        (tmp_path / "Main.hs").write_text(text)
        done = subprocess.run([LAZULI, "eval", "--memory=1G", *request.param, tmp_path / "Main.hs"], input="",
                              capture_output=True, text=True, timeout=120)
        return done.returncode, done.stdout + done.stderr
    return run


def test_bounds_whose_sizes_wrap_fail_the_job(evaluate):
    code, text = evaluate(WIDE_BOUNDS)
    assert (code, "the bounds are too large" in text) == (1, True), text


@pytest.mark.parametrize("source, line", [(LYING_INDEX, 13), (OTHER_INSTANCE, 15)], ids=["lying", "other"])
def test_a_thawed_array_keeps_its_size(evaluate, source, line):
    code, text = evaluate(source)
    assert (code, f"Main.hs:{line}: Ix.index: index out of range" in text) == (1, True), text


def test_arrays_of_different_sizes_differ_whatever_their_bounds_say(evaluate):
    assert evaluate(EQUAL_BOUNDS) == (0, "(False,False,GT)\n")


def test_a_bad_derived_index_says_where(evaluate):
    code, text = evaluate(DERIVED_INDEX)
    assert (code, "Main.hs:6: Ix.index: index out of range" in text) == (1, True), text
