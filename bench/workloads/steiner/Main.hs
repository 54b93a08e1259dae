{-# LANGUAGE BangPatterns, FlexibleContexts #-}
-- The least Steiner tree joining random terminals of a weighted grid, by the
-- Dreyfus-Wagner recurrence. A row gives, for a set of terminals and each vertex,
-- the cheapest tree joining them; rows are computed in waves by size of set.
-- Arguments: side of the grid, terminals, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Control.Monad
import Data.Array (Array)
import Data.Array.ST
import Data.Array.Unboxed
import qualified Data.Set as S

type Row = UArray Int Int
type Graph = Array Int [(Int, Int)]

grid :: Int -> Int -> Graph
grid side seed = accumArray (flip (:)) [] (0, n - 1) (concat
  [ [(u, (v, w)), (v, (u, w))]
  | u <- [0 .. n - 1], v <- [u + 1 | (u + 1) `mod` side /= 0] ++ [u + side | u + side < n]
  , let w = 1 + rand seed (u * n + v) `mod` 99 ])
  where n = side * side

-- | The best join of two rows at each vertex, spread by Dijkstra's algorithm.
solve :: Graph -> [Int] -> [(Row, Row)] -> Row
solve g sources pairs = runSTUArray $ do
  let top = snd (bounds g)
  d <- newArray (0, top) 1000000000
  forM_ sources $ \v -> writeArray d v 0
  forM_ pairs $ \(!a, !b) -> forM_ [0 .. top] $ \v -> do
    old <- readArray d v
    when (a ! v + b ! v < old) $ writeArray d v (a ! v + b ! v)
  let relax c !q (v, w) = do
        old <- readArray d v
        if c + w < old then writeArray d v (c + w) >> return (S.insert (c + w, v) (S.delete (old, v) q))
                       else return q
      loop q = case S.minView q of
        Nothing -> return d
        Just ((c, u), rest) -> foldM (relax c) rest (g ! u) >>= loop
  start <- getAssocs d
  loop (S.fromList [(c, v) | (v, c) <- start])

main :: IO ()
main = do
  [side, k, seed] <- map read <$> getArgs
  let g = grid side seed
      root : terminals = take k (nub [rand (seed + 1) i `mod` (side * side) | i <- [0 ..]])
      full = bit (k - 1) - 1 :: Int
      rows = listArray (1, full) (map row [1 .. full]) :: Array Int Row
      halves s = takeWhile (\t -> t > s - t) (tail (iterate (\t -> (t - 1) .&. s) s))
      row s = solve g [terminals !! countTrailingZeros s | popCount s == 1]
                      [(rows ! t, rows ! (s - t)) | t <- halves s]
      wave c = sum (parMap rseq (\s -> rows ! s ! root) [s | s <- [1 .. full], popCount s == c])
  print (map wave [1 .. k - 1])
  print (rows ! full ! root)

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
