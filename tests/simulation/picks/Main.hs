{-# LANGUAGE BangPatterns #-}
-- Sparks search lazy trees, which main has first reached through thunks that only pick them from an array.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.List
import System.Environment

data Tree = Tree !Int Tree Tree

grow :: Int -> Tree
{-# NOINLINE grow #-}
grow k = Tree k (grow (2 * k)) (grow (2 * k + 1))

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin 0 !x = x
spin n x = spin (n - 1) ((x * 31 + n) `mod` 1000003)

below :: Int -> Tree -> Tree
below 0 tree = tree
below depth (Tree _ left _) = below (depth - 1) left

total :: Int -> Tree -> Int
total 0 (Tree k _ _) = k
total depth (Tree k left right) = k + total (depth - 1) left + total (depth - 1) right

main :: IO ()
main = do
  [count, steps, depth] <- map read <$> getArgs
  let table f = listArray (1, count) (map f [1 .. count])
      !trees = table (\i -> grow (spin steps i))
      !picks = table (\i -> below depth (trees ! (i + spin (2 * steps) i `quot` 1000003)))
      first = spin steps count
  print (first `par` foldl' (\tops tree -> tops + total 2 tree) first picks)
  print (parMap rseq (\i -> total 9 (trees ! i)) [1 .. count])
