{-# LANGUAGE BangPatterns #-}
-- Bounded shortest paths from many sources, over one array of adjacency lists. Arguments: VERTICES SOURCES REACH FORCED.
import Control.DeepSeq
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Set as S
import qualified Data.IntSet as I
import System.Environment (getArgs)
mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound
main :: IO ()
main = do
  [n, sources, reach, forced] <- map read <$> getArgs
  let g = listArray (0, n - 1) [[(mix v i `mod` n, 1 + mix i v `mod` 100) | i <- [1 .. 4]] | v <- [0 .. n - 1]] :: Array Int [(Int, Int)]
      go :: Int -> I.IntSet -> S.Set (Int, Int) -> Int -> Int
      go 0 _ _ !a = a
      go k seen q !a = case S.minView q of
        Nothing -> a
        Just ((d, v), q') | I.member v seen -> go k seen q' a
                          | otherwise -> go (k - 1) (I.insert v seen) (foldl' (\s (w, c) -> S.insert (d + c, w) s) q' (g ! v)) (a + d)
      ready = if forced == 1 then rnf g else g `seq` ()
  print (ready `pseq` sum (parMap rseq (\s -> go reach I.empty (S.singleton (0, mix s 7 `mod` n)) 0) [1 .. sources]))
