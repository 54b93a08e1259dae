-- Ordinary lazy idioms, whose parts sparks share. Arguments: IDIOM SEED ROUNDS SIZE. With `names`, it lists the idioms.
module Main (main) where

import Control.DeepSeq
import Control.Monad
import Control.Monad.ST
import Control.Monad.State
import Control.Monad.Writer
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Array.ST
import Data.Bits
import Data.Either
import Data.List
import qualified Data.Map as Map
import Data.Maybe
import Data.STRef
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)

digest :: [Int] -> Int
digest = foldl' mix 0

randoms :: Int -> Int -> [Int]
randoms size seed = take size (iterate (mix 3) seed)

{-# NOINLINE burn #-}
burn :: Int -> Int -> Int
burn steps x = foldl' mix x [1 .. steps]

isOdd :: Int -> Int -> Bool
isOdd seed x = odd (mix seed x `shiftR` 9)

-- Every spark is made before any is read.
readers :: (a -> Int) -> [a] -> Int
readers f xs = let results = parMap rseq f (reverse xs) in length results `seq` digest results

-- A spark reads each of twelve generations, each of which is made lazily from the one before.
generations :: (a -> Int) -> (a -> a) -> a -> Int
generations f next first = readers f (take 12 (iterate next first))

rotate1 :: [a] -> [a]
rotate1 xs = drop 1 xs ++ take 1 xs

data Good = Good !Int !Int

data Tree = Leaf | Node Tree Int Tree

grow :: Int -> Int -> Tree
grow 0 _ = Leaf
grow n seed = Node (grow (n `div` 2) (mix seed 1)) seed (grow (n - 1 - n `div` 2) (mix seed 2))

digestTree :: Tree -> Int
digestTree = go 0
  where
    go total Leaf = total
    go total (Node l x r) = (go $! mix (go total l) x) r

type Idiom = Int -> Int -> Int

-- Lazy pairs.

parts, eithers, unzipped, accumulated, written, repmin, halves, sorted, states :: Idiom
parts size seed = generations both next (randoms size seed, randoms size seed)
  where
    both (a, b) = let y = digest b in y `pseq` mix (digest a) y
    next (a, b) = partition (isOdd seed) (zipWith mix a (b ++ a))
eithers size seed = generations both next (split numbers)
  where
    numbers = randoms size seed
    value (Good x y) = x + y
    split = partitionEithers . map (\x -> if isOdd seed x then Left $! x .&. 0xffffffff else Right $! Good x seed)
    both (bad, good) = let y = digest (map value good) in y `pseq` mix (digest bad) y
    next (bad, good) = split (zipWith mix (bad ++ map value good) numbers)
unzipped size seed = generations digest next (randoms size seed)
  where next xs = let (a, b) = unzip [(mix x 1, mix x 2) | x <- xs] in zipWith mix b (rotate1 a)
accumulated size seed = generations digest (snd . mapAccumL (\a x -> (mix a x, mix x a)) seed) (randoms size seed)
written size seed = generations digest (execWriter . mapM_ (\x -> tell [mix x seed])) (randoms size seed)
repmin size seed = generations digestTree next (grow size seed)
  where
    next tree = new
      where
        (new, least) = go tree
        go Leaf = (Leaf, maxBound)
        go (Node l x r) = let { (a, p) = go l; (b, q) = go r } in (Node a (mix x least) b, min x (min p q))
halves size seed = foldl' step 0 [seed .. seed + 11]
  where step total k = let (a, b) = twoMaps (size `div` 4) k in a `par` (b `pseq` total + a + b)
sorted size seed = digest (go (randoms size seed))
  where
    go [] = []
    go (x : xs) = let { (a, b) = partition (< x) xs; l = go a; r = go b } in force r `par` (force l `pseq` l ++ x : r)
states size seed = digest [mix s (digest xs) | (xs, s) <- runs `using` parList (parTuple2 (evalList rseq) rseq)]
  where runs = [runState (mapM (\x -> state (\s -> (burn 20 s, mix x k))) (randoms size seed)) k | k <- [1 .. 12]]

{-# NOINLINE twoMaps #-}
twoMaps :: Int -> Int -> (Int, Int)
twoMaps size seed = (count seed, count (seed + 1))
  where count k = Map.size (Map.fromList [(x, ()) | x <- randoms size k, odd x])

-- Closures, and thunks that lead to thunks.

closures, table, forwarding, failing :: Idiom
closures size seed = generations (digest . map ($ seed)) next (map mix (randoms (size `div` 4) seed))
  where next fs = zipWith (\f g -> let { y = f 1; z = g 2 } in \x -> mix x (mix y z)) fs (rotate1 fs)
table size seed = readers (\k -> digest [cells ! (x `mod` size) | x <- randoms (size `div` 4) k]) [1 .. 24]
  where
    cells = listArray (0, size) (map cell [0 .. size])
    cell i = if i < 3 then seed else burn 40 (mix (cells ! (mix i 1 `mod` i)) (cells ! (i `div` 2)))
forwarding size seed = readers (\k -> digest [links Map.! (x `mod` count) | x <- randoms 12 k]) [1 .. 24]
  where
    count = 40 * 60
    links = Map.fromList [(k, link k) | k <- [0 .. count - 1]]
    link k = if k `mod` 40 == 0 then burn (10 * size) (seed + k) else links Map.! (k - 1)
-- Nothing needs the cells that fail, and their messages take long.
failing size seed = foldr par () (elems cells) `pseq` readers (\k -> digest [cells ! i | i <- [k .. 99], odd i]) [0 .. 11]
  where cells = listArray (0, 99) [let x = burn (5 * size) (seed + i) in if odd i then x else error (show x) | i <- [0 .. 99]]

-- Mutable state.

references, actions, rows :: Idiom
-- Sparks choose counters, from a table that is too large to be spelt in their names.
references size seed = runST $ do
  counters <- replicateM size (newSTRef 0)
  let byNumber = Map.fromList (zip [0 ..] counters)
      chosen = parMap rseq (\i -> byNumber Map.! (burn (10 * size) (seed + i) `mod` size)) [1 .. 60]
  byNumber `seq` chosen `deepseq` forM_ (zip [1 ..] chosen) (\(i, counter) -> modifySTRef' counter (+ i))
  digest <$> mapM readSTRef counters
-- They give what is to be done to a counter, through a lazy table that they share.
actions size seed = runST $ do
  counters <- listArray (0, size - 1) <$> replicateM size (newSTRef 0)
  let choices = listArray (0, 99) [counters ! (burn (5 * size) (seed + i) `mod` size) | i <- [0 .. 99]]
      action i = let counter = choices ! (mix seed i `mod` 100) in counter `seq` Just (modifySTRef' counter (mix i))
  counters `seq` sequence_ (catMaybes (parMap rseq action [1 .. 200]))
  digest <$> mapM readSTRef (elems counters)
-- About SIZE kilobytes of boxed mutable rows.
rows size seed = runST $ do
  arrays <- forM [1 .. size `div` 40] $ \k -> do
    row <- newArray (0, width) 0 :: ST s (STArray s Int Int)
    forM_ [1 .. width] $ \i -> readArray row (i - 1) >>= \x -> writeArray row i $! x + (seed + k + i) `mod` 7
    return row
  digest <$> mapM (\row -> (+) <$> readArray row 1 <*> readArray row width) arrays
  where width = 5000

idioms :: [(String, Idiom)]
idioms =
  [ ("parts", parts), ("eithers", eithers), ("unzipped", unzipped), ("accumulated", accumulated), ("written", written)
  , ("repmin", repmin), ("halves", halves), ("sorted", sorted), ("states", states), ("closures", closures)
  , ("table", table), ("forwarding", forwarding), ("failing", failing), ("references", references)
  , ("actions", actions), ("rows", rows) ]

main :: IO ()
main = do
  name : numbers <- getArgs
  case (lookup name idioms, map read numbers) of
    (Just idiom, [seed, rounds, size]) ->
      forM_ [1 .. rounds] $ \n -> print (parMap rseq (idiom size) [seed + 3 * n .. seed + 3 * n + 2])
    _ -> putStrLn (unwords (map fst idioms))
