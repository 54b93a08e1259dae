-- Grows a heap of about 2^SIZE nodes, keeps it, and walks it so many times. Arguments: SHAPE SIZE WALKS.
-- The third sixteenth of it has most of each walk's work. Of the last three shapes, two keep nothing, and in one
-- all sparks read the whole tree.
module Main (main) where

import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment (getArgs)

data Tree = Node !Int Tree Tree

data Rose = Rose !Int [Rose]

-- Takes time in proportion to its first argument.
stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

-- The effort for each node of a part that begins so many 65,536ths into the heap. Walk 0 only grows it.
effort :: Int -> Int -> Int
effort walk from = if walk > 0 && from `div` 4096 == 2 then 100 else 1

grow :: Int -> Tree
grow key = Node (stir 1 key) (grow (2 * key)) (grow (2 * key + 1))

build :: Int -> Int -> Tree
build 0 _ = let end = Node 0 end end in end
build levels key
  | levels > 8 = r `par` (l `pseq` r `pseq` Node (stir 1 key) l r)
  | otherwise = l `seq` r `seq` Node (stir 1 key) l r
  where
    l = build (levels - 1) (2 * key)
    r = build (levels - 1) (2 * key + 1)

plain :: Int -> Int -> Int -> Tree -> Int
plain walk n levels (Node x l r)
  | levels == 1 = stir n (x + walk)
  | otherwise = stir n (x + 3 * plain walk n (levels - 1) l + 5 * plain walk n (levels - 1) r)

halves :: Int -> Int -> Int -> Int -> Tree -> Int
halves walk from width levels tree@(Node x l r)
  | levels <= 8 = plain walk (effort walk from) levels tree
  | otherwise = b `par` (a `pseq` stir 1 (x + 3 * a + 5 * b))
  where
    a = halves walk from (width `div` 2) (levels - 1) l
    b = halves walk (from + width `div` 2) (width `div` 2) (levels - 1) r

rose :: Int -> Rose
rose key = Rose (stir 1 key) [rose (5 * key + i) | i <- [0 .. 4]]

fifths :: Int -> Int -> Int -> Int -> Rose -> Int
fifths walk from width levels (Rose x children)
  | levels == 1 = stir (effort walk from) (x + walk)
  | otherwise = foldl' (\total y -> stir 1 (3 * total + y)) x (if levels > 4 then below `using` parList rseq else below)
  where
    below = [fifths walk (from + i * width `div` 5) (width `div` 5) (levels - 1) child | (i, child) <- zip [0 ..] children]

merge :: [Int] -> [Int] -> [Int]
merge [] ys = ys
merge xs [] = xs
merge (x : xs) (y : ys) = if x <= y then x : merge xs (y : ys) else y : merge (x : xs) ys

sorted :: Int -> Int -> [Int]
sorted 0 key = [stir 2 key]
sorted levels key = (if levels > 8 then (r `par`) else id) (l `pseq` length both `seq` both)
  where
    l = sorted (levels - 1) (2 * key)
    r = sorted (levels - 1) (2 * key + 1)
    both = merge l r

program :: String -> Int -> Int -> Int
program "binary" size = \walk -> halves walk 0 65536 size tree where tree = grow size
program "strict" size = \walk -> halves walk 0 65536 size tree where tree = build size 1
program "rose" size = \walk -> fifths walk 0 65536 (1 + size * 3 `div` 7) tree where tree = rose size
program "list" size = \walk -> sum (parMap rseq (\(i, tree) -> plain walk (effort walk (64 * i)) (size - 10) tree) shards)
  where shards = [(i, grow (size + i)) | i <- [0 .. 1023]]
program "once" size = \walk -> halves walk 0 65536 size (grow (size + walk))
program "shared" size = \walk -> sum (parMap rseq (\i -> plain (walk + i) 1 (size - 3 + min 3 i) tree) [0 .. 31]) where tree = grow size
program "sort" size = \walk -> sum (take 1000 (drop walk (sorted size walk)))
program name _ = error ("no program " ++ name)

main :: IO ()
main = do
  [name, size, walks] <- getArgs
  let result = program name (read size)
  mapM_ (print . result) [0 .. read walks]
