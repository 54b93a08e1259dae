"""Work that the manual says is done once is done once, as Debug.Trace counts it."""

import subprocess

import pytest
from programs import LAZULI


def times_traced(folder, **modules):
    for name, text in modules.items():
        path = folder / (name.replace("_", "/") + ".hs")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    done = subprocess.run([LAZULI, "eval", folder / "Main.hs"], input=b"12345", capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr.decode()
    return done.stderr.decode().splitlines().count("work")


@pytest.mark.parametrize("use", [
    "[x / t | (t, x) <- zip (repeat total) xs]",
    "zipWith (/) (repeat total) xs",
    "take n (repeat total)",
    "elems (listArray (1, 2 * n) (xs ++ repeat total))",
    "zipWith (/) (cycle [total]) xs",
    "zipWith (/) (iterate (const total) total) xs",
])
def test_a_repeated_element_is_computed_once(tmp_path, use):
    assert times_traced(tmp_path, Main=f"""
import Data.Array
import Debug.Trace
main = do
  n <- length <$> getContents
  let xs = [fromIntegral (i * i `mod` 1009) | i <- [1 .. n]] :: [Double]
      total = trace "work" (sum xs)
  print (maximum ({use}))
""") == 1


@pytest.mark.parametrize("sessions", ["zip sessions (cycle [1, 2, 3])", "take 99 (map (\\s -> (s, 1)) sessions)"])
def test_a_let_is_not_computed_again_in_each_branch_of_a_search(tmp_path, sessions):
    assert times_traced(tmp_path, Main=f"""
import Control.Monad.State.Strict
import Debug.Trace
size :: Int -> Int
size course = trace "work" (length [() | k <- [1 .. 300], k `mod` (course + 6) == 0])
timetables :: [Int] -> [Int]
timetables courses = execStateT (forM_ ({sessions}) place) 0
  where
    sessions = [people | course <- courses, let people = size course, _ <- [1 .. 2 :: Int]]
    place (people, room) = do
      morning <- lift [0, 1]
      modify (+ morning * people * room)
main = getContents >>= \\text -> print (sum (timetables [1 .. length text]))
""") == 5


def test_tables_that_share_a_constant_do_not_each_get_copies_of_it(tmp_path):
    items = ", ".join(f"({i}, slots)" for i in range(80))
    (tmp_path / "Main.hs").write_text(f"""
slots :: [Int]
slots = [1 .. 5000]
table :: [(Int, [Int])]
table = [{items}]
main = getContents >>= \\text -> print (sum [sum s | (k, s) <- table, k >= length text])
""")
    subprocess.run([f"{LAZULI}-compile", tmp_path / "Main.hs", "-o", tmp_path / "compiled"], check=True, timeout=120)
    assert (tmp_path / "compiled").stat().st_size < 80 * 5000


@pytest.mark.parametrize("module", ["Sieve", "Data.Sieve", "Control.Sieve", "Lazuli.Sieve", "Numeric.Sieve"])
def test_an_invariant_is_computed_once_whatever_its_module_is_called(tmp_path, module):
    sieve = f"""
module {module} (isPrime) where
import Data.Array
import Debug.Trace
isPrime :: Int -> Bool
isPrime n = sieve ! n
  where
    limit = trace "work" 1000
    sieve = accumArray (\\_ b -> b) True (0, limit) [(m, False) | p <- [2 .. 31], m <- [p * p, p * p + p .. limit]]
"""
    main = f"import {module}\nmain = print (length (filter isPrime [2 .. 1000]), isPrime 7)\n"
    assert times_traced(tmp_path, Main=main, **{module.replace(".", "_"): sieve}) == 1


def test_a_programs_own_recip_builds_its_table_once(tmp_path):
    assert times_traced(tmp_path, Main="""{-# LANGUAGE ExistentialQuantification #-}
import Data.Array
import Debug.Trace
newtype M = M Int deriving Show
instance Num M where { M a * M b = M (a * b `mod` 7); fromInteger = M . fromInteger }
instance Fractional M where
  recip = \\(M x) -> table ! x where table = trace "work" (listArray (1, 6) [M i ^ 5 | i <- [1 ..]])
data Some = forall a. (Show a, Fractional a) => Some a
main = do
  print (recip (M 2), recip (M 3), M 1 / M 5)
  text <- getContents
  mapM_ (\\(Some x) -> print (recip x)) [if c == '1' then Some 2.0 else Some (M 4) | c <- text]
""") == 1


@pytest.mark.parametrize("rest", [
    "main = size >>= \\n -> let {{ scores = {scores}; best = filter (> 61) scores }} in twice (mapM_ print best)",
    "main = size >>= \\n -> let scores = {scores} in twice (mapM_ print (take 99 (filter (> 61) scores)))",
    "main = size >>= \\n -> let scores = {scores} in twice (mapM_ print [s | s <- scores, s > 61])",
    "n = 0\nscores = {scores}\nbest = take 99 . filter (> 61) $ scores\nmain = twice (mapM_ print best)",
    "n = 0\nscores = {scores}\nmain = twice (forM_ [1 .. length (filter (> 61) scores)] print)",
    "bench xs = twice (mapM_ print (filter (> 61) xs))\nmain = size >>= \\n -> let scores = {scores} in bench scores",
    "list xs = mapM_ print (filter (> 61) xs)\nmain = size >>= \\n -> let scores = {scores} in twice (list scores)",
    "n = 0\nscores = {scores}\nbest = filter (> 61) (concat [scores, [1]])\nmain = twice (mapM_ print best)",
    "main = size >>= \\n -> let {{ scores = {scores}; best = [s | k <- [61], s <- scores, s > k] }} in\n"
    "  twice (mapM_ print best)",
], ids=["named", "unnamed", "comprehension", "top level", "counted", "repeated by a function", "read by a function",
        "in a cell", "inner generator"])
def test_a_repeated_action_does_not_keep_the_long_source_of_a_short_list(tmp_path, rest):
    (tmp_path / "Main.hs").write_text("""
import Control.Monad
size = length <$> getContents
score :: Int -> Int
score k = if k < 10 then k else k `rem` 10 + score (k `quot` 10)
{-# NOINLINE twice #-}
twice act = act >> act
""" + rest.format(scores="map score [n .. 10000000]") + "\n")
    command = [LAZULI, "eval", "--memory", "64M", tmp_path / "Main.hs"]
    done = subprocess.run(command, input="", capture_output=True, text=True, timeout=120)
    assert (done.stderr, len(done.stdout.split())) == ("", 16)


@pytest.mark.parametrize("items", [
    "[p * k | p <- primes, k <- [1 .. n + 10 ^ 6]]",
    "filter (> 0) (concatMap (\\p -> [p, 2 * p .. p * 10 ^ 6]) primes)",
    "multiples primes",
], ids=["comprehension", "library", "own function"])
def test_a_long_list_that_is_made_of_a_short_costly_one_is_not_kept(tmp_path, items):
    (tmp_path / "Main.hs").write_text(f"""
import Control.Monad
slow :: Int -> Bool
slow k = all ((/= 0) . mod k) [2 .. k - 1]
multiples ps = [p * k | p <- ps, k <- [1 .. 10 ^ 6]]
main = do
  n <- length <$> getContents
  let primes = filter slow [2 .. n + 20]
      sweep = forM_ ({items}) (\\x -> when (x == 19 * 10 ^ 6) (print x))
  sweep >> sweep
""")
    command = [LAZULI, "eval", "--memory", "64M", tmp_path / "Main.hs"]
    done = subprocess.run(command, input="", capture_output=True, text=True, timeout=120)
    assert (done.stderr, done.stdout) == ("", "19000000\n" * 2)


@pytest.mark.parametrize("result, times", [
    ("sum (map cost (budget quick))", 5),
    ("sum (map cost [1 .. if quick then 2 else 3])", 5),
    ("all ((< 100) . cost) (budget quick)", 5),
    ("sum (map (toInteger . cost) (budget quick))", 5),
    ("sum (map (sqrt . fromIntegral . cost) (budget quick)) :: Double", 5),
    ("reverse (map cost (budget quick))", 12),
])
def test_a_branch_that_makes_the_rest_constant_is_computed_once_unless_it_gives_a_list(tmp_path, result, times):
    assert times_traced(tmp_path, Main=f"""
import Debug.Trace
cost :: Int -> Int
cost n = trace "work" (n * n)
budget :: Bool -> [Int]
budget quick = if quick then [1 .. 2] else [1 .. 3]
allowance quick = {result}
{{-# NOINLINE allowance #-}}
main = getContents >>= \\text -> print [allowance (odd i) | i <- [1 .. length text]]
""") == times


@pytest.mark.parametrize("items", [
    "init (map g [1 .. 1] ++ [0])", "tail . map g $ [1 .. 2]", "tail (map (flip (const g) 1) [1 .. 2])",
    "tail (map (fst (g, n)) [1 .. 2])", "upTo n", "tail (range (g n))", "take 2 . iterate g $ 1",
    "tail (filter (\\k -> k > 1 || g k > 0) (range n))"])
def test_a_list_that_only_looks_cheap_is_made_once_for_a_loop(tmp_path, items):
    assert times_traced(tmp_path, Main=f"""
import Debug.Trace
range, upTo :: Int -> [Int]
range n = [1 .. n]
upTo n = [1 .. trace "work" n]
{{-# NOINLINE table #-}}
table :: (Int -> Int) -> Int -> [Int]
table g n = [length [x | x <- {items}, x /= i] | i <- [1 .. n]]
main = getContents >>= print . table (\\k -> trace "work" k) . length
""") == 1


def test_a_helpers_search_is_made_once_for_a_loop(tmp_path):
    """Made in each turn, it would take 10^12 steps."""
    assert times_traced(tmp_path, Main="""
import Debug.Trace
divisors :: Int -> [Int]
divisors n = filter (\\d -> n `mod` d == 0) [1 .. n]
main = do
  n <- (\\text -> 2000000 * length text) <$> getContents
  print (length (divisors (n + 1)))
  sum [length [d | d <- divisors n, d > i] | i <- [1 .. 100000]] `seq` traceIO "work"
""") == 1


def test_the_search_of_a_function_that_is_exported_is_made_once_for_a_loop(tmp_path):
    """Made in each turn, it would take 10^12 steps."""
    assert times_traced(tmp_path, Main="""module Main where
import Debug.Trace
divisors :: Int -> [Int]
divisors n = filter (\\d -> n `mod` d == 0) [1 .. n]
main = do
  n <- (\\text -> 2000000 * length text) <$> getContents
  sum [length (filter (> i) (divisors n)) | i <- [1 .. 100000]] `seq` traceIO "work"
""") == 1


# Made in each turn, each search below would take 10^12 steps in all.
@pytest.mark.parametrize("source", ["filter (\\d -> n `rem` d == 0) [1 .. n]", "[d | d <- [1 .. n], n `rem` d == 0]"])
def test_a_filtered_range_is_searched_once_for_a_reader_that_ghc_does_not_fuse(tmp_path, source):
    readers = ["length (zip [i ..] XS)", "length (drop i XS)", "maximumBy (comparing (`rem` i)) XS",
               "length . dropWhile (< i) $ XS", "length (XS ++ [i])", "length (XS \\\\ [i])", "walk i XS",
               "length (concatMap (\\x -> [x, i]) XS)", "length (XS >>= \\x -> [x, i])",
               "sum (foldM (\\a x -> Just (a + x)) i XS)", "length $ XS ++ [i]", "head (sort ([i] ++ XS))",
               "length . concatMap (\\x -> [x, i]) $ XS", "length (concatMap (\\_ -> replicate 2 i) XS)"]
    sums = ", ".join(f"sum [{reader.replace('XS', f'({source})')} | i <- [1 .. 200000]]" for reader in readers)
    assert times_traced(tmp_path, Main=f"""
import Control.Monad
import Data.List
import Data.Ord
import Debug.Trace
walk :: Int -> [Int] -> Int
walk i xs = case xs of {{ [] -> i; x : rest -> walk (i + x) rest }}
main = do
  n <- (\\text -> 1000003 * length text) <$> getContents
  sum [{sums}] `seq` traceIO "work"
""") == 1


@pytest.mark.parametrize("text", [
    'maybe "none" show (find wanted (range m))',
    '"count " ++ show (length (filter wanted (range m))) ++ " for " ++ show m',
    'if any wanted (range m) then "yes" else "none for " ++ show m',
    "show (m, sum [k | k <- [1 .. if odd m then 4000000 else 5000000], wanted k])",
])
def test_the_search_of_a_chosen_range_is_made_once_though_its_result_goes_into_a_text(tmp_path, text):
    assert times_traced(tmp_path, Main=f"""
import Data.List
import Debug.Trace
describe :: Int -> String
describe m = {text}
  where
    wanted :: Int -> Bool
    wanted k = k * k `rem` 3999971 == 4 && k > 9
    range e = if odd e then [1 .. 4000000] else [1 .. 5000000 :: Int]
main = getContents >>= \\text -> length (concatMap describe [1 .. 50000 * length text]) `seq` traceIO "work"
""") == 1


def test_an_action_that_uses_no_variable_still_runs_in_each_turn(tmp_path):
    assert times_traced(tmp_path, Main="""
import Control.Monad
import Debug.Trace
main = getContents >>= mapM_ (\\c -> when (c > '2') (replicateM_ (if c > '4' then 3 else 2) (traceIO "work")))
""") == 7
