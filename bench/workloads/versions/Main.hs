{-# LANGUAGE BangPatterns #-}
-- Each round probes a large map in parallel, and then changes a little of it. Arguments: SIZE ROUNDS CHANGES.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import qualified Data.IntMap.Strict as Map
import System.Environment (getArgs)
mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound
main :: IO ()
main = do
  [n, rounds, changes] <- map read <$> getArgs
  let start = foldl' (\m k -> Map.insert k (mix k 1 .&. 0xffff) m) Map.empty [0 .. n - 1]
      step m r = let s = foldl' mix r (parMap rseq (\q -> foldl' (\a i -> mix a (m Map.! (mix a i `mod` n))) (q + r) [1 .. 8000]) [1 .. 64])
                 in s `pseq` foldl' (\t i -> Map.insert (mix s i `mod` n) i t) m [1 .. changes]
  print (Map.foldl' mix 0 (start `pseq` foldl' step start [1 .. rounds]))
