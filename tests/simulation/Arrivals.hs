{-# LANGUAGE BangPatterns #-}
-- Thunks of one code either grow a lazy tree, or only pick one that has yet to enter the root's heap.
import Control.Parallel
import Control.Parallel.Strategies
import Data.List
import System.Environment

data Tree = Tip | Tree !Int Tree Tree

grow :: Int -> Tree
{-# NOINLINE grow #-}
grow k = Tree k (grow (2 * k)) (grow (2 * k + 1))

build :: Int -> Int -> Tree
build 0 _ = Tip
build depth k = let !left = build (depth - 1) (2 * k); !right = build (depth - 1) (2 * k + 1) in Tree k left right

pick :: Int -> Tree -> Tree
{-# NOINLINE pick #-}
pick i built = if even i then grow i else built

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin 0 !x = x
spin n x = spin (n - 1) ((x * 31 + n) `mod` 1000003)

total :: Int -> Tree -> Int
total depth (Tree k left right) | depth > 0 = k + total (depth - 1) left + total (depth - 1) right
total _ _ = 0

-- | It does not enter them.
subtrees :: Int -> Tree -> [Tree]
subtrees 0 tree = [tree]
subtrees depth (Tree _ left right) = subtrees (depth - 1) left ++ subtrees (depth - 1) right
subtrees _ Tip = []

turn :: Int -> Int -> Int -> Int
turn depth cut seed =
  let built = [build depth (-1 - spin 30000 (seed + i) - 1) | i <- [1 .. 8]]
      late = foldr par (spin 200000 seed) built
      search tree =
        let picks = zipWith pick [1 ..] (take 16 (subtrees cut tree))
            first = spin 5 (length picks)
            tops = length picks `pseq` (first `par` foldl' (\sofar top -> sofar + total 4 top) first picks)
         in tops `pseq` tops + sum (parMap rseq (\top -> spin 30000 (total 8 top)) picks)
   in late `pseq` sum (map search built)

main :: IO ()
main = do
  [depth, cut, turns] <- map read <$> getArgs
  print (map (turn depth cut) [1 .. turns])
