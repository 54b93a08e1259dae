{-# LANGUAGE BangPatterns #-}
-- Ways of making sparks that cost a scheduler more than they give. Arguments: SHAPE COUNT WORK.
-- A unit of WORK takes about 2 ns. The shapes are:
--   fizzled    each spark is entered by its maker at once
--   list       one list of independent sparks
--   buffer     the same through parBuffer 100
--   chain      a list of sparks, each of which needs the one before
--   wavefront  a square of COUNT by COUNT sparks, each of which needs those above it and to its left
--   rounds     COUNT rounds of 64 sparks, each of which needs the round before
--   pipeline   eight stages of one stream, a spark each
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits (shiftR, xor)
import Data.List (foldl')
import System.Environment (getArgs)

stir :: Int -> Int -> Int
stir 0 !x = x
stir n !x = stir (n - 1) ((x `xor` (x `shiftR` 29)) * 2685821657736338717 + n)
{-# NOINLINE stir #-}

total :: [Int] -> Int
total = foldl' (+) 0

force :: [Int] -> ()
force = foldl' (flip seq) ()

shape :: String -> Int -> (Int -> Int) -> Int
shape "fizzled" count work = foldl' (\sum' i -> let x = work i in x `par` (sum' + x)) 0 [1 .. count]
shape "list" count work = total (parMap rseq work [1 .. count])
shape "buffer" count work = total (map work [1 .. count] `using` parBuffer 100 rseq)
shape "chain" count work = total (take count (iterate work 1) `using` parList rseq)
shape "wavefront" count work = total (elems table `using` parList rseq)
  where
    table = listArray ((0, 0), (count, count)) [cell i j | i <- [0 .. count], j <- [0 .. count]]
    cell i j = work (if i == 0 || j == 0 then i - j else table ! (i - 1, j) + table ! (i, j - 1))
shape "rounds" count work = foldl' (\seed _ -> total (parMap rseq (work . (+ seed)) [1 .. 64])) 0 [1 .. count]
shape "pipeline" count work = go (8 :: Int) [1 .. count]
  where
    go 0 xs = total xs
    go stages xs = let ys = map work xs; done = force ys in done `par` (let sum' = go (stages - 1) ys in sum' `pseq` done `pseq` sum')
shape name _ _ = error ("no shape " ++ name)

main :: IO ()
main = do
  [name, count, work] <- getArgs
  print (shape name (read count) (stir (read work)))
