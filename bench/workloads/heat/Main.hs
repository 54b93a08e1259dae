-- Relaxes a rod that is cut into blocks. In each round a block takes its neighbours' end cells, and is stepped a
-- number of times with those held fixed. So a block should stay on one node from round to round.
-- Arguments: blocks, cells in a block, steps in a round, rounds.
module Main (main) where

import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment (getArgs)

data Block = Block {leftEnd :: !Int, rightEnd :: !Int, cells :: !(UArray Int Int)}

block :: UArray Int Int -> Block
block a = Block (a ! 1) (a ! snd (bounds a)) a

relax :: Int -> (Int, Block, Int) -> Block
relax steps (before, b, after) = block (foldl' (\a _ -> step a) (cells b) [1 .. steps])
  where
    n = snd (bounds (cells b))
    step :: UArray Int Int -> UArray Int Int
    step a = listArray (1, n) [(at (i - 1) + 2 * at i + at (i + 1) + i) `div` 4 `mod` 1000003 | i <- [1 .. n]]
      where at i | i < 1 = before | i > n = after | otherwise = a ! i

main :: IO ()
main = do
  [blocks, n, steps, rounds] <- map read <$> getArgs
  let start = parMap rseq (\k -> block (listArray (1, n) [i * k `mod` 1009 | i <- [1 .. n]])) [1 .. blocks]
      advance bs = let ends = zip3 (0 : map rightEnd bs) bs (map leftEnd (drop 1 bs) ++ [0])
                   in sum (map leftEnd bs) `seq` parMap rseq (relax steps) ends
  print (sum (parMap rseq (sum . elems . cells) (iterate advance start !! rounds)))
