-- Dudeney's puzzle: counts the ways to put two pawns in each row of a board with no three in any straight line.
-- usage: threeinline ROWS COLUMNS PARALLEL_DEPTH
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl', tails)
import System.Environment (getArgs)

type Pawn = (Int, Int)

-- The pawns so far, and the columns that are still free in each later row.
data Board = Board {row :: Int, pawns :: [Pawn], free :: [Int]}

-- Strikes out the squares of later rows that are in line with a new pawn and an earlier one.
strike :: Int -> Pawn -> [Int] -> Pawn -> [Int]
strike columns (r, c) rows (r', c') = go 1 (c + across) rows
  where
    common = gcd (r - r') (c - c')
    down = (r - r') `quot` common
    across = (c - c') `quot` common
    go _ _ [] = []
    go k x later@(mask : rest)
      | x < 0 || x >= columns = later
      | k == down = clearBit mask x : go 1 (x + across) rest
      | otherwise = mask : go (k + 1) x rest

moves :: Int -> Board -> [Board]
moves _ (Board _ _ []) = []
moves columns (Board r placed (mask : later)) =
  [ Board (r + 1) ((r, a) : (r, b) : placed) rest
  | (a, afterA) : others <- tails options
  , (b, afterB) <- others
  , let rest = zipWith (.&.) afterA afterB
  , roomy rest
  ]
  where
    options = [(c, after) | c <- [0 .. columns - 1], testBit mask c, let after = foldl' (strike columns (r, c)) later placed, roomy after]
    roomy = all ((>= 2) . popCount)

solutions :: Int -> Int -> Board -> Int
solutions columns depth board
  | null (free board) = 1
  | depth > 0 = sum (parMap rseq (solutions columns (depth - 1)) (moves columns board))
  | otherwise = sum (map (solutions columns 0) (moves columns board))

main :: IO ()
main = do
  [rows, columns, depth] <- map read <$> getArgs
  let -- A first row stands for its mirror image too.
      weight board = case compare (sum (map snd (pawns board))) (columns - 1) of
        LT -> 2
        EQ -> 1
        GT -> 0
      openings = filter ((> 0) . weight) (moves columns (Board 0 [] (replicate rows (bit columns - 1))))
  putStrLn (show (sum (parMap rseq (\board -> weight board * solutions columns (depth - 1) board) openings)) ++ " ways")
