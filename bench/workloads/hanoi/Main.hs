-- Breadth-first search of the Tower of Hanoi with four pegs, from a random
-- position. Only two levels are kept, each split into shards by a hash of the
-- larger discs. Prints the number of positions, the greatest distance reached,
-- the widest level and the total distance.
-- Arguments: discs, greatest distance searched, shards, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Data.Array
import qualified Data.IntMap.Strict as IM
import qualified Data.IntSet as IS

-- | Two bits for each disc name its peg, the smallest disc lowest.
type Position = Int
type Level = Array Int IS.IntSet

moves :: Int -> Position -> [Position]
moves n p = [ p `xor` ((a `xor` b) `shiftL` d) | (a, d) <- tops, (b, e) <- tops, d < e ]
  where
    tops = [(peg, top peg) | peg <- [0 .. 3]]
    ones = (bit (2 * n) - 1) `div` 3
    top peg = let x = complement (p `xor` (peg * ones))
              in countTrailingZeros (x .&. (x `shiftR` 1) .&. ones)

owner :: Int -> Position -> Int
owner shards p = rand 1 (p `shiftR` 6) `mod` shards

-- | Every shard posts its successors, then every shard collects its own.
advance :: Int -> Int -> Level -> Level -> Level
advance n shards before now = listArray (bounds now) (parMap rseq collect (indices now))
  where
    posted = parMap rseq post (elems now)
    post set = IM.fromListWith IS.union
      [(owner shards q, IS.singleton q) | p <- IS.toList set, q <- moves n p]
    collect i = IS.unions [IM.findWithDefault IS.empty i box | box <- posted]
                  `IS.difference` (now ! i) `IS.difference` (before ! i)

widths :: Int -> Int -> Position -> [Int]
widths n shards start = go none (none // [(owner shards start, IS.singleton start)])
  where
    none = listArray (0, shards - 1) (repeat IS.empty)
    go before now = case sum (parMap rseq IS.size (elems now)) of
      0 -> []
      w -> w : go now (advance n shards before now)

main :: IO ()
main = do
  [n, radius, shards, seed] <- map read <$> getArgs
  let ws = take (radius + 1) (widths n shards (rand seed 1 `mod` bit (2 * n)))
  print (sum ws, length ws - 1, maximum ws)
  print (sum (zipWith (*) [0 ..] ws))

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
