-- A lazy table of lazy rows, in which each cell reads its row and its column, and sparks go by diagonals.
module Main (main) where

import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import Debug.Trace (trace)
import System.Environment (getArgs)

-- Takes time in proportion to its first argument.
stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

-- The function finishes a cell, from its place and what it has read.
chart :: Int -> Int -> ((Int, Int) -> Int -> Int) -> Array Int (Array Int Int)
chart rows columns finish = table
  where
    table = listArray (0, rows) [listArray (0, columns) [cell i j | j <- [0 .. columns]] | i <- [0 .. rows]]
    cell i j = finish (i, j) $! foldl' (+) (i + 3 * j) ([table ! k ! j | k <- [0 .. i - 1]] ++ [table ! i ! k | k <- [0 .. j - 1]])

diagonals :: Int -> Array Int (Array Int Int) -> [Int]
diagonals n table = [sum (parMap rseq (\i -> table ! i ! (d - i)) [0 .. d]) | d <- [3 .. n]]

program :: String -> Int -> [Int]
program "rows" n = diagonals n (chart n n (const (stir 5)))
-- Its long rows are made before any spark, so there is no recipe.
program "begun" n = let table = chart n 300 (const (stir 5)) in foldr pseq (diagonals n table) (elems table)
program "hot" n = diagonals n (chart n n finish)
  where finish place x = if place == (5, 6) then let y = stir 30000 x in y `pseq` trace "once costly" y else stir 5 x
program "error" n = diagonals n (chart n n (\place x -> if place == (7, 6) then error (show (stir 9000 x)) else stir 5 x))
program name _ = error ("no program " ++ name)

main :: IO ()
main = do
  [name, n] <- getArgs
  print (program name (read n))
