-- Counts the words of random walks on a letter graph, as a map, a shuffle and a reduce. Each writer deals its
-- counts into buckets, and each bucket is then summed over all the writers.
-- Arguments: writers, buckets, words for each writer.
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List (foldl')
import System.Environment (getArgs)

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 1 in y `xor` (y `shiftR` 29)

-- | Five letters, each the least of a few draws, so that some words are far commoner than others.
word :: Int -> Int
word seed = foldl' (\w i -> 16 * w + minimum [mix (mix (seed * 256 + 32 * i + j)) .&. 63 | j <- [1 .. 24]] `mod` 16) 0 [1 .. 5]

write :: Int -> Int -> Int -> Array Int (IM.IntMap Int)
write buckets count writer =
  accumArray (\m w -> IM.insertWith (+) w 1 m) IM.empty (0, buckets - 1)
    [(mix w `mod` buckets, w) | i <- [1 .. count], let w = word (writer * count + i)]

main :: IO ()
main = do
  [writers, buckets, count] <- map read <$> getArgs
  let written = parMap rdeepseq (write buckets count) [1 .. writers]
      reduce b = let m = IM.unionsWith (+) [w ! b | w <- written] in (IM.size m, maximum (0 : IM.elems m))
      (sizes, peaks) = unzip (parMap rdeepseq reduce [0 .. buckets - 1])
  print (sum sizes, maximum peaks)
