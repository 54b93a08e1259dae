{-# LANGUAGE BangPatterns #-}
-- A large evaluated map that every spark probes, uniformly or with a skew. Arguments: SIZE SPARKS PROBES SKEW.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)
mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound
build :: Int -> Int -> Map.Map Int Int
build lo hi | hi - lo < 64 = Map.fromList [(k, mix k 1 .&. 0xffffff) | k <- [lo .. hi]]
            | otherwise = let m = (lo + hi) `div` 2; !l = build lo m; !r = build (m + 1) hi in Map.union l r
main :: IO ()
main = do
  [n, sparks, probes, skew] <- map read <$> getArgs
  let m = build 0 (n - 1)
      key r = if skew == 0 then r `mod` n else mix 3 (r `mod` (1 + n `shiftR` (r `shiftR` 40 `mod` 21))) `mod` n
      ask q = foldl' (\a i -> mix a (m Map.! key (mix a i))) q [1 .. probes]
  print (Map.size m `pseq` foldl' mix 1 (parMap rseq ask [1 .. sparks]))
