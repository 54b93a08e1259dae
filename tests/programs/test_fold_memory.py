"""A fold with a strict function keeps nothing for each item."""

import subprocess

import pytest
from programs import LAZULI


@pytest.mark.parametrize("fold", ["foldl1 max", "maximum"])
@pytest.mark.parametrize("items", ["tree 1 n", "Seq.replicate n n"])
def test_a_fold_over_millions_fits_in_little_memory(tmp_path, items, fold):
    (tmp_path / "Main.hs").write_text(f"""{{-# LANGUAGE DeriveFoldable #-}}
import qualified Data.Sequence as Seq
data Tree a = Leaf a | Tree a :^ Tree a deriving Foldable
tree a b = if a == b then Leaf a else let m = (a + b) `div` 2 in tree a m :^ tree (m + 1) b
main = readLn >>= \\n -> print ({fold} ({items}) :: Int)
""")
    done = subprocess.run([LAZULI, "eval", "--memory=64M", tmp_path / "Main.hs"], input="5000000", capture_output=True,
                          text=True, timeout=120)
    assert (done.returncode, done.stdout) == (0, "5000000\n"), done.stderr


@pytest.mark.parametrize("pipeline", [
    "U.maximum . U.map (+ 1) . U.filter odd $ U.enumFromN 0 n",
    "U.sum (U.zipWith (-) (U.generate n (+ 1)) (U.imap const (U.replicate n 'a')))",
    "V.length (V.concatMap (V.replicate 2) (V.fromList [2, 4 .. n]))",
])
def test_a_vector_that_is_read_once_is_not_made(tmp_path, pipeline):
    (tmp_path / "Main.hs").write_text(f"""import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
main = readLn >>= \\n -> print ({pipeline} :: Int) >> print (n :: Int)
""")
    done = subprocess.run([LAZULI, "eval", "--memory=64M", tmp_path / "Main.hs"], input="50000000", capture_output=True,
                          text=True, timeout=120)
    assert (done.returncode, done.stdout) == (0, "50000000\n" * 2), done.stderr
