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


def in_little_memory(tmp_path, text, given):
    (tmp_path / "Main.hs").write_text(text)
    done = subprocess.run([LAZULI, "eval", "--memory=64M", tmp_path / "Main.hs"], input=given, capture_output=True,
                          timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout.decode().strip()


VECTORS = "import Control.Monad.ST\nimport Data.Word\nimport qualified Data.Vector.Unboxed as U\n"


@pytest.mark.parametrize("pipeline, answer", [
    ("U.head (U.filter (> 5) (U.enumFromTo 1 n))", "6"),
    ("U.filter odd (U.enumFromTo 1 n) U.! 3", "7"),
    ("U.generate n (* 2) U.!? 4", "Just 8"),
    ("U.last (U.scanl' max 0 (U.enumFromN 1 n)) == n", "True"),
    ("U.take 3 (U.map (* 2) (U.enumFromTo 1 n))", "[2,4,6]"),
    ("U.sum (U.take 2 (U.drop (n - 5) (U.map (`mod` 10) (U.enumFromN (0 :: Int) n))))", "11"),
    ("U.head (U.dropWhile (< 9) (U.iterateN n (+ 2) (0 :: Int)))", "10"),
    ("U.sum (U.zipWith (-) (U.enumFromN 2 n) (U.enumFromN 1 n)) == n", "True"),
    ("U.and (U.zipWith3 (\\a b c -> a + b == c) (U.replicate n 1) (U.enumFromN 0 n) (U.enumFromTo 1 n))", "True"),
    ("U.head (U.tail (U.enumFromN (0 :: Int) n))", "1"),
    ("U.head (U.cons 1 (U.enumFromN (0 :: Int) n))", "1"),
    ("U.head ((U.singleton 1 U.++) (U.enumFromN (0 :: Int) n))", "1"),
    ("n - U.last (U.init (U.enumFromN 1 n))", "1"),
    ("U.sum (U.snoc (U.tail (U.replicate n 1)) 3) - n", "2"),
    ("U.length (U.filter odd (U.generate n id U.++ U.enumFromN 0 n U.++ U.replicate n 2)) - n", "0"),
    ("let v = U.filter (< 3) (U.enumFromN (0 :: Int) n) in (v, v)", "([0,1,2],[0,1,2])"),
    ("let v = U.uniq (U.generate n signum) in (v, v)", "([0,1],[0,1])"),
])
def test_only_the_part_of_a_vector_that_is_kept_is_made(tmp_path, pipeline, answer):
    program = VECTORS + f"main = (readLn :: IO Int) >>= \\n -> print ({pipeline})\n"
    assert in_little_memory(tmp_path, program, b"50000000") == answer


@pytest.mark.parametrize("pipeline", [
    "let v = U.drop (n - 1) (U.iterateN n step 1) in U.head v * U.length v",
    "U.last (U.postscanl (\\a _ -> step a) 1 (U.replicate n ()))",
    "length (show (U.drop (n - 1) (U.prescanl (\\a _ -> step a) 1 (U.replicate n ())))) - 1",
    "snd (U.last (U.postscanl' (\\(_, a) b -> (b, step a)) ('a', 1) (U.replicate n 'b')))"])
def test_the_items_that_a_reader_skips_leave_no_chain_of_thunks(tmp_path, pipeline):
    program = VECTORS + f"step a = gcd (a + 1) 2 * gcd a 2 :: Int\nmain = readLn >>= \\n -> print ({pipeline})\n"
    assert in_little_memory(tmp_path, program, b"10000000") == "2"


@pytest.mark.parametrize("making", [
    "U.replicateM n (fromIntegral . fromEnum <$> getChar)",
    "U.unfoldrNM n (\\_ -> (\\c -> Just (fromIntegral (fromEnum c), ())) <$> getChar) ()",
    "return (runST (U.generateM n (\\i -> return (fromIntegral (120 + 256 * i)))))",
])
def test_an_unboxed_vector_that_a_monad_makes_stays_unboxed(tmp_path, making):
    program = VECTORS + f"main = readLn >>= \\n -> {making} >>= print . U.length . U.filter (== (120 :: Word8))\n"
    assert in_little_memory(tmp_path, program, b"5000000\n" + b"x" * 5_000_000) == "5000000"


@pytest.mark.parametrize("items", [
    "range n", "init [1 .. n + 1]", "tail (range (n + 1))", "take n . iterate (+ 1) $ 1",
    "map (\\k -> k `mod` 7 + 1) . tail . range $ n + 1", "init [1 .. length (range n) + 1]"])
def test_a_cheap_list_that_a_loop_folds_is_not_kept(tmp_path, items):
    program = f"""
range :: Int -> [Int]
range n = [1 .. n]
main = do
  n <- (\\text -> 6000000 + length text) <$> getContents
  mapM_ (\\i -> print (length [x | x <- {items}, x /= i])) [0, -1 :: Int]
"""
    assert in_little_memory(tmp_path, program, b"") == "6000000\n6000000"


@pytest.mark.parametrize("items, count", [
    ("filter odd . map (* 3) $ [1 .. 2 * n]", "length [x | x <- {}, x /= i]"),
    ("take n . iterate (+ 1) $ (1 :: Integer)", "length [x | x <- {}, x /= i]"),
    ("filter odd . enumFromTo 1 $ 2 * n", "length . filter (/= i) $ {}"),
    ("filter odd . enumFromTo 1 $ 2 * toInteger n", "sum (map (signum . subtract i) ({}))")])
def test_a_composed_list_that_a_loop_folds_is_not_kept(tmp_path, items, count):
    program = f"""
main = do
  n <- (\\text -> 6000000 + length text) <$> getContents
  mapM_ (\\i -> print ({count.format(items)})) [0, -1]
"""
    assert in_little_memory(tmp_path, program, b"") == "6000000\n6000000"


@pytest.mark.parametrize("signature, count", [
    ("odds :: Int -> [Int]", "length [x | x <- odds n, x /= i]"),
    ("", "length . filter (/= i) $ odds n"),
    ("", "sum (map (signum . subtract i) (odds (toInteger n)))")])
def test_a_list_that_a_helper_filters_for_a_loop_is_not_kept(tmp_path, signature, count):
    program = f"""
{signature}
odds n = filter odd [1 .. 2 * n]
main = do
  n <- (\\text -> 6000000 + length text) <$> getContents
  mapM_ (\\i -> print ({count})) [0, -1]
"""
    assert in_little_memory(tmp_path, program, b"") == "6000000\n6000000"


@pytest.mark.parametrize("limit", ["12000000", "n"])
def test_a_filtered_range_that_is_joined_to_other_lists_is_not_kept(tmp_path, limit):
    readers = ["sum (map signum ([i] ++ XS)) - 1", "sum (map signum (XS ++ [i])) - 1", "length (XS ++ [i]) - 1",
               "length (concatMap (\\x -> [x, i]) XS) `div` 2", "length (XS >>= \\x -> [x | x /= -i])"]
    turn = ", ".join(reader.replace("XS", f"(filter odd [1 .. {limit}])") for reader in readers)
    program = f"""
turns :: Int -> [Int]
turns n = concat [[{turn}] | i <- [1 .. n `div` 6000000]]
main = readLn >>= print . turns
"""
    assert in_little_memory(tmp_path, program, b"12000000") == str([6000000] * 10).replace(" ", "")


@pytest.mark.parametrize("solve, answer", [
    ("count m (grow (if m > 10 then 23 else 3))", "8388608"),
    ("case named (if m > 10 then 6000000 else 10) of (name, xs) -> length name + length (filter (/= -m) xs)",
     "6000001"),
    ("score m [[s .. s + 99999] | s <- [1 .. 120], odd s]", "6000000"),
    ("score m (map (take 100000 . iterate (+ 1)) (filter odd [1 .. if m > 10 then 120 else 2]))", "6000000")],
    ids=["a tree", "a list in a pair", "long rows", "chosen rows"])
def test_lazy_data_that_a_loop_does_not_change_is_not_kept(tmp_path, solve, answer):
    program = f"""
data Tree = Leaf Int | Node Tree Tree
grow :: Int -> Tree
grow depth = go depth 1 where go d x = if d == 0 then Leaf x else Node (go (d - 1) (2 * x)) (go (d - 1) (2 * x + 1))
count :: Int -> Tree -> Int
count m (Leaf x) = fromEnum (x /= -m)
count m (Node a b) = count m a + count m b
named :: Int -> (String, [Int])
named n = if n < 0 then ("", []) else ("a", take n (iterate (+ 1) 1))
score :: Int -> [[Int]] -> Int
score _ [] = 0
score m (row : rows) = let n = length (filter (/= -m) row) in n `seq` n + score m rows
solve :: Int -> Int
solve m = {solve}
main = getContents >>= mapM_ (print . solve . read) . words
"""
    assert in_little_memory(tmp_path, program, b"11 12") == f"{answer}\n{answer}"


def test_st_makes_a_vector_in_place(tmp_path):
    program = VECTORS + "main = readLn >>= \\n -> print (U.sum (runST (U.generateM n (return . signum))))\n"
    assert in_little_memory(tmp_path, program, b"7000000") == "6999999"


@pytest.mark.parametrize("modules, letters", [
    (["Data.ByteString.Lazy.Char8"], 100_000_000), (["Data.Text.Lazy", "Data.Text.Lazy.IO"], 40_000_000)])
def test_lazy_input_is_not_read_whole(tmp_path, modules, letters):
    program = "".join(f"import qualified {module} as L\n" for module in modules)
    program += "main = L.getContents >>= print . sum . map L.length . L.lines\n"
    assert in_little_memory(tmp_path, program, ("aé€😀" * 10 + "\n").encode() * 1_000_000) == str(letters)


@pytest.mark.parametrize("tail", [b"\xe2\x82", b"\xff" + b"a" * 100_000], ids=["cut short", "bad byte"])
def test_lazy_text_fails_where_its_input_is_not_utf8(tmp_path, tail):
    (tmp_path / "Main.hs").write_text("import qualified Data.Text.Lazy.IO as L\nmain = L.interact id\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input=b"ok" + tail, capture_output=True, timeout=120)
    assert done.returncode == 1 and b"not valid UTF-8" in done.stderr
