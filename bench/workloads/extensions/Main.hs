-- Counts the linear extensions of a random partial order, and of many random
-- down-sets of it, modulo a prime. The count for a down-set is the sum over its
-- maximal elements of the count without that element; all queries go through
-- one lazy trie over bit masks.
-- Arguments: elements (at most 60), edge chance in thousandths, queries per size, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Data.Array

data Trie = Leaf Int | Fork Trie Trie Trie Trie

tabulate :: Int -> (Int -> Int) -> Trie
tabulate depth f = go depth 0
  where
    go 0 k = Leaf (f k)
    go d k = let sub i = go (d - 1) (4 * k + i) in k `seq` Fork (sub 0) (sub 1) (sub 2) (sub 3)

fetch :: Int -> Trie -> Int -> Int
fetch _ (Leaf v) _ = v
fetch d (Fork a b c e) k = d `seq` fetch (d - 1) next k
  where next = case (k `shiftR` (2 * d - 2)) .&. 3 of { 0 -> a; 1 -> b; 2 -> c; _ -> e }

modulus :: Int
modulus = 1000000007

main :: IO ()
main = do
  [n, chance, queries, seed] <- map read <$> getArgs
  let edge i j = i < j && rand seed (i * n + j) `mod` 1000 < chance
      masks rel = listArray (0, n - 1)
        [foldl' setBit 0 (filter (rel i) [0 .. n - 1]) | i <- [0 .. n - 1]] :: Array Int Int
      above = masks edge
      below = masks (flip edge)
      depth = (n + 1) `div` 2
      table = tabulate depth count
      count 0 = 1
      count s = sum [ fetch depth table (clearBit s i)
                    | i <- [0 .. n - 1], testBit s i, above ! i .&. s == 0 ] `mod` modulus
      grow r s k = let free = [i | i <- [0 .. n - 1], not (testBit s i), below ! i .&. s == below ! i]
                   in setBit s (free !! (rand r k `mod` length free))
      downset k q = foldl' (grow (rand (seed + k) q)) 0 [1 .. k]
      -- Small down-sets first, so that larger ones find most of their work done.
      counts = [fetch depth table (downset k q) | k <- [1 .. n], q <- [1 .. queries]]
                 `using` parListChunk 16 rseq
  print (foldl' (\h c -> (31 * h + c) `mod` modulus) 0 counts)
  print (fetch depth table (bit n - 1))

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
