{-# LANGUAGE BangPatterns #-}

-- Untidy idioms for the simulator, in each of which two of the runtime's mechanisms meet.
module Main (main) where

import Control.Monad (forM_)
import Control.Monad.ST (runST)
import Control.Parallel (par, pseq)
import Control.Parallel.Strategies (evalList, parMap, rseq)
import Data.Array
import Data.List (foldl')
import qualified Data.Map as Map
import Data.STRef
import System.Environment (getArgs)

-- | Takes about n steps.
work :: Int -> Int -> Int
work 0 x = x
work n x = work (n - 1) ((x * 31 + n) `mod` 1000003)
{-# NOINLINE work #-}

-- | The same, but it allocates, so that collections come in the middle of it.
churn :: Int -> Int -> Integer
churn n x = foldl' (\a b -> (a * 1000003 + toInteger b) `mod` (2 ^ (89 :: Int) - 1)) (toInteger x) [1 .. n]
{-# NOINLINE churn #-}

data Trie a = Trie a (Trie a) (Trie a)

-- | A lazy table of some kind, whose entries may read each other.
tabulate :: String -> Int -> ((Int -> a) -> Int -> a) -> Int -> a
tabulate "map" n entry = let m = Map.fromDistinctAscList [(k, entry (m Map.!) k) | k <- [0 .. n]] in (m Map.!)
tabulate "array" n entry = let a = listArray (0, n) (map (entry (a !)) [0 .. n]) in (a !)
tabulate _ _ entry = at
  where
    root = grow 1
    grow !k = Trie (entry at (k - 1)) (grow (2 * k)) (grow (2 * k + 1))
    at k = case find (k + 1) of Trie value _ _ -> value
    find 1 = root
    find k = case find (k `div` (2 :: Int)) of Trie _ left right -> if even k then left else right
{-# INLINE tabulate #-}

-- | Most entries are the same as the one before, so their frames are merged. A few chains end in a dear one.
chains :: String -> Int -> Integer
chains kind n = at `pseq` sum (parMap rseq block [0 .. n - 1])
  where
    at = tabulate kind (24 * n) entry
    entry get k
      | k `mod` 24 > 0 = get (k - 1)
      | k `div` 24 `mod` 5 < 4 = churn 12 k
      | odd (k `div` 24) = churn 6000 k
      | otherwise = pick 0 [churn 6000 k]
    block b = work 1000 b `pseq` sum [at (24 * c + l) | c <- [b, (b + 1) `mod` n], l <- [23, 11]]

pick :: Int -> [a] -> a
pick n xs = xs !! n
{-# NOINLINE pick #-}

-- | Other nodes have copies of a look-up, and enter them while its home is deep in the chain that it found.
lookups :: Int -> [Integer]
lookups n = [Map.size first `pseq` sum (parMap rseq warm [0 .. 5]), Map.size second `pseq` later `pseq` work 15000 n `pseq` pick 0 [second Map.! 0] `pseq` sum later]
  where
    first = lasts (Map.fromList [(g, Map.singleton 24 (churn 3 g)) | g <- [0 .. 6 * n]])
    warm b = sum [first Map.! g | g <- [b * n .. b * n + n - 1]] + toInteger (work 2000 b)
    second = lasts (Map.fromList [(g, chain g) | g <- [0 .. 3]])
    later = parMap rseq (\i -> Map.member (i `div` 100) second `pseq` work 25000 i `pseq` second Map.! (i `div` 100) + toInteger i) [1 .. 4]

lasts :: Map.Map Int (Map.Map Int Integer) -> Map.Map Int Integer
lasts groups = Map.fromList [(g, groups Map.! g Map.! 24) | g <- Map.keys groups]
{-# NOINLINE lasts #-}

chain :: Int -> Map.Map Int Integer
chain g = work 300 g `pseq` table
  where table = Map.fromList [(k, if k == 0 then churn (if g == 0 then 40000 else 3) g else table Map.! (k - 1)) | k <- [0 .. 24]]
{-# NOINLINE chain #-}

-- | Some entries work for a while, and then fail with a message that takes long. Their neighbours need them, and
-- main may.
diagnoses :: String -> Bool -> Int
diagnoses kind isNeeded = at `pseq` sum [part | (b, part) <- zip [0 :: Int ..] parts, isNeeded || b < 4 || even b]
  where
    at = tabulate kind 400 entry
    entry get k
      | odd k = 1 + get (k - 1)
      | k > 100 && k `mod` 50 == 48 && work (k * 37 `mod` 5000) k >= 0 = error ("entry " ++ show k ++ " is " ++ show (work 30000 k))
      | otherwise = work 8 k
    parts = parMap rseq (\b -> work 1500 b `pseq` sum [at k | k <- [25 * b .. 25 * b + 24], odd k]) [0 .. 15]

-- | Sparks return functions, or share a table of them, whose two variables have one type. Some of those are dear,
-- and some too large for a packet.
rules :: Bool -> Int -> [Int]
rules isShared n
  | isShared = parMap rseq (\b -> work 1500 b `pseq` sum [use t | t <- [b, b + 8 .. n]]) [0 .. 7]
  | otherwise = sum (map length made) `pseq` sum (inputs ! 0) `pseq` work 20000 n `pseq` map (sum . map ($ 3)) made
  where
    inputs = listArray (0, n) [[work 2 (t + i) `mod` 200 | i <- [1 .. 3]] | t <- [0 .. n]]
    table = listArray (0, n) [compile t (inputs ! t) | t <- [0 .. n]]
    use t = sum (inputs ! t) `pseq` sum (map ($ 3) (table ! t))
    made = parMap (evalList rseq) (\t -> work 1500 t `seq` compile (negate t) (inputs ! 0)) [1 .. n]

compile :: Int -> [Int] -> [Int -> Int]
compile _ [] = []
compile table (!rule : rest) = (\k -> score (scale k gains) costs) : compile table rest
  where
    gains = weights table rule
    costs = weights (min table 0) (rule + table)

weights :: Int -> Int -> [Int]
weights a b = let !n = work (if a > 40 && (a + b) `mod` 97 == 0 then 20000 else 4) (abs (a + b)) in [n .. n + (if a < 0 then 40 else 1)]
{-# NOINLINE weights #-}

scale :: Int -> [Int] -> [Int]
scale _ [] = []
scale k (x : xs) = (if x < 0 then nested k (compile k [negate x]) else k * x) : scale k xs

nested :: Int -> [Int -> Int] -> Int
nested k fs = sum (map ($ k) fs)
{-# NOINLINE nested #-}

score :: [Int] -> [Int] -> Int
score gains costs = if null costs then 0 else sum gains - sum costs
{-# NOINLINE score #-}

-- | The halves of lazy pairs are sparked, lent with other sparks, and read the long way, through their pairs.
pairs :: Int -> [Int]
pairs n = foldr par () lefts `pseq` foldr pseq () boxes `pseq` work 6000 n `pseq`
    [sum [a + b | (a, b) <- whole], sum lefts, sum rights, sum [a - b | Box a (_, b) <- boxes], sum (parMap rseq sum (chunks lefts))]
  where
    whole = map halves [1 .. n]
    (lefts, rights) = unzip whole
    boxes = parMap rseq (\pair -> let (a, _) = pair in work 800 n `pseq` pair `pseq` Box a pair) whole
    chunks [] = []
    chunks xs = let (front, back) = splitAt 3 xs in front : chunks back

data Box = Box Int (Int, Int)

halves :: Int -> (Int, Int)
halves i = let !h = work 600 i in (work (if i `mod` 4 == 0 then 5000 else 5) h, work 5 (h + 1))
{-# NOINLINE halves #-}

-- | A pair and its selector go with one spark, which evaluates the pair alone. Main reads it, and its half long after.
selectors :: Int -> Int
selectors n = foldr pseq (foldr pseq (work 40000 n `pseq` sum [a + fst pair | Box a pair <- boxes]) [pair | Box _ pair <- boxes]) begun
  where
    boxes = map boxOf [4, 8 .. 4 * n]
    begun = foldr seq (parMap rseq begin boxes) boxes
    begin box@(Box _ pair) = pair `pseq` churn 1000 n `pseq` pick 0 [(), box `seq` ()]

boxOf :: Int -> Box
boxOf i = let pair = halves i in Box (fst pair) pair
{-# NOINLINE boxOf #-}

-- | Sparks choose among references, which are made before the first spark and after it, and return them.
references :: Int -> [Int]
references n = runST $ do
  early <- mapM newSTRef [1 .. 5]
  forM_ [1 .. 3] $ \turn -> do
    late <- newSTRef turn
    let chosen = parMap rseq (\i -> (late : early) !! (work 2000 (i + turn) `mod` 6)) [1 .. n]
    forM_ (zip [1 ..] chosen) $ \(i, reference) -> modifySTRef' reference (\x -> work 1 (x + i))
    readSTRef late >>= modifySTRef' (head early) . (+)
  mapM readSTRef early

-- | Sparks return dear thunks over a list that stays with them, and other sparks borrow those. A thunk's value has
-- lists where the thunk has its variables, so a path that took the one for the other would still lead somewhere.
lookalikes :: Int -> Int
lookalikes n = sum (parMap rseq group [1 .. n])
  where
    group g = work 1500 g `pseq` sum [sum a - 2 * sum b | (a, b) <- concat (parMap rseq (thunks . (+ g)) [1 .. 3])]
    thunks i =
      let cells = map (work 2) [i .. i + 600]
          scaled k = work 8000 k `pseq` sum cells `pseq` (map (+ k) cells, map (* k) cells)
       in work 1500 i `pseq` sum cells `pseq` map scaled [2 .. 4]

main :: IO ()
main = do
  args <- getArgs
  case args of
    ["chains", kind, n] -> print (chains kind (read n))
    ["lookups", n] -> print (lookups (read n))
    ["diagnoses", kind, needed] -> print (diagnoses kind (needed == "needed"))
    ["rules", how, n] -> print (rules (how == "shared") (read n))
    ["pairs", n] -> print (pairs (read n))
    ["selectors", n] -> print (selectors (read n))
    ["references", n] -> print (references (read n))
    ["lookalikes", n] -> print (lookalikes (read n))
    _ -> error "usage: idioms chains KIND N|lookups N|diagnoses KIND needed|unneeded|rules shared|returned N|pairs N|selectors N|references N|lookalikes N"
