"""A memoised function makes its table, and whatever else does not depend on the key, once."""

import subprocess

import pytest
from programs import LAZULI


def evaluate(tmp_path, text):
    (tmp_path / "Main.hs").write_text(text)
    done = subprocess.run([LAZULI, "eval", "--memory=256M", tmp_path / "Main.hs"], input="20", capture_output=True,
                          text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout, done.stderr.count("evaluated")


def test_memo_fix_applies_its_function_to_itself_once(tmp_path):
    assert evaluate(tmp_path, """import Control.Parallel.Memo
import Data.Array
import Debug.Trace
ways :: Int -> (Int -> Int) -> Int -> Int
ways top self = \\n -> if n < 2 then 1 else below ! (n - 1) + below ! (n - 2)
  where below = trace "evaluated" (listArray (0, top) (map self [0 .. top]))
main = readLn >>= \\top -> print (memoFix (ways top) top)
""") == ("10946\n", 1)


OWN_MEMO = "import Data.Array\n{-# NOINLINE memo #-}\nmemo f = let t = listArray (0, 99) (map f [0 ..]) in (t !)"


@pytest.mark.parametrize("source, call", [
    ("import Data.MemoTrie", "memo stairs n"),
    ("import Data.MemoTrie", "memo2 (\\() -> stairs) () n"),
    ("import Data.MemoTrie", "memo3 (\\k _ _ -> stairs k) n n n"),
    ("import Data.MemoTrie", "if n < 0 then 0 else 0 + memoFix (const stairs) n"),
    ("import Control.Parallel.Memo", "memo stairs n"),
    (OWN_MEMO, "memo stairs n"),
], ids=["trie", "two keys", "three keys", "in a branch", "table", "own"])
def test_a_table_is_shared_though_the_key_is_named(tmp_path, source, call):
    assert evaluate(tmp_path, f"""import Debug.Trace
{source}
ways, stairs :: Int -> Int
ways n = {call}
stairs n = trace "evaluated" (if n < 2 then 1 else ways (n - 1) + ways (n - 2))
main = readLn >>= print . ways
""") == ("10946\n", 21)


def test_keys_and_values_whose_instances_are_known_only_at_run_time(tmp_path):
    assert evaluate(tmp_path, """{-# LANGUAGE ExistentialQuantification #-}
import Control.Parallel.Memo
data Step = forall a. (Key a, Show a) => Step (a -> a) a
main = do
  n <- readLn
  let steps = take 3 (drop (n - 20) (cycle [Step (+ 1) n, Step ('a' :) "b", Step (* 2) (1.5 :: Double)]))
  putStrLn (unwords [let g = memo f in show (g x, g x) | Step f x <- steps])
""") == ('(21,21) ("ab","ab") (3.0,3.0)\n', 0)


def test_a_polymorphic_function_has_a_table_for_each_type(tmp_path):
    assert evaluate(tmp_path, """import Control.Parallel.Memo
first :: (Key a, Key b) => (a, b) -> a
first pair = memo fst pair
same :: Key a => a -> a
same x = memo id x
main = readLn >>= \\n -> print (first (n :: Int, ()), first ((), n), first ((n, n), ()), first (n, n), same n, same [n])
""") == ("(20,(),(20,20),20,20,[20])\n", 0)
