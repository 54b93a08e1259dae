{-# LANGUAGE BangPatterns #-}
-- Counts closed meanders: loops that cross a river 2n times and never cross themselves (OEIS A005315).
-- Jensen's transfer matrix sweeps along the river. Each level is a map from boundary states to counts,
-- kept in shards by hash, and every shard sends successors to every other.
-- Arguments: the first and the last n.
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List (foldl')
import System.Environment (getArgs)

-- The loose ends as a bracket word (1 opens, lowest bit first), its length, and how many lie below the river.
data Boundary = Boundary !Int !Int !Int

type Shard = IM.IntMap Integer

shards :: Int
shards = 128

owner :: Int -> Int
owner key = (key * 0x2545F4914F6CDD1D) `shiftR` 40 .&. (shards - 1)

encode :: Boundary -> Int
encode (Boundary word len below) = setBit word len `shiftL` 6 .|. below

decode :: Int -> Boundary
decode key = Boundary (clearBit marked len) len (key .&. 63)
  where
    marked = key `shiftR` 6
    len = 63 - countLeadingZeros marked

-- The other end of the arc that has an end at i.
partner :: Int -> Int -> Int
partner word i = go (i + direction) (1 :: Int)
  where
    opens = testBit word i
    direction = if opens then 1 else -1
    go !j !depth
      | testBit word j == opens = go (j + direction) (depth + 1)
      | depth == 1 = j
      | otherwise = go (j + direction) (depth - 1)

-- The boundaries after one more bridge that the bridges still left could close.
successors :: Int -> Boundary -> [Boundary]
successors left (Boundary word len below) = filter closable (newArc : crossings ++ joins)
  where
    closable (Boundary _ l b) = max b (l - b) <= left
    low k w = w .&. (bit k - 1)
    newArc = Boundary (low below word .|. bit below .|. (word `shiftR` below) `shiftL` (below + 2)) (len + 2) (below + 1)
    crossings = [Boundary word len b | b <- [below - 1, below + 1], b >= 0, b <= len]
    cut w = Boundary (low (below - 1) w .|. (w `shiftR` (below + 1)) `shiftL` (below - 1)) (len - 2) (below - 1)
    joins
      | below == 0 || below == len = []
      | otherwise = case (testBit word (below - 1), testBit word below) of
          (True, False) -> [cut word | left == 0]
          (False, True) -> [cut word]
          (True, True) -> [cut (complementBit word (partner word below))]
          (False, False) -> [cut (complementBit word (partner word (below - 1)))]

advance :: Int -> [Shard] -> [Shard]
advance left level = parMap rseq receive [0 .. shards - 1]
  where
    outboxes = parMap rseq send level
    receive i = IM.unionsWith (+) [box ! i | box <- outboxes]
    send :: Shard -> Array Int Shard
    send shard =
      accumArray (\m (k, c) -> IM.insertWith (+) k c m) IM.empty (0, shards - 1)
        [(owner k, (k, c)) | (key, c) <- IM.toList shard, k <- map encode (successors left (decode key))]

-- The count, and the size of the widest level.
meanders :: Int -> (Integer, Int)
meanders n = go (2 * n) 1 [IM.singleton (encode (Boundary 0 0 0)) 1]
  where
    go :: Int -> Int -> [Shard] -> (Integer, Int)
    go 0 !widest level = (foldl' (+) 0 (concatMap IM.elems level), widest)
    go left !widest level =
      let next = advance (left - 1) level
       in go (left - 1) (max widest (sum (parMap rseq IM.size next))) next

main :: IO ()
main = do
  [from, to] <- map read <$> getArgs
  forM_ [from .. to] $ \n -> do
    let (count, widest) = meanders n
    putStrLn ("order " ++ show n ++ ": " ++ show count ++ " meanders, at most " ++ show widest ++ " states")
