-- Grundy values of Chomp, from a lazy table over all the staircases that fit the bar. Every position after two bites
-- is a spark.
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import qualified Data.Array.Unboxed as U
import qualified Data.IntSet as IntSet
import System.Environment (getArgs)

-- The lengths of the rows, longest first. The poisoned square starts the first.
type Position = [Int]

bites :: Position -> [((Int, Int), Position)]
bites position =
  [ ((r, c), above ++ map (min c) below)
  | r <- [0 .. length position - 1], let (above, below) = splitAt r position
  , c <- [0 .. head below - 1], (r, c) /= (0, 0) ]

solver :: Int -> Int -> Position -> Int
solver rows columns = grundy
  where
    -- The staircases of k rows that are all shorter than w.
    fewer :: U.UArray (Int, Int) Int
    fewer = U.array ((1, 0), (rows, columns + 1)) [((k, w), choose (w + k - 1) k) | k <- [1 .. rows], w <- [0 .. columns + 1]]
    choose n k = foldl (\a i -> a * (n - i + 1) `div` i) 1 [1 .. k]
    count = fewer U.! (rows, columns + 1)
    rank position = sum [fewer U.! (k, w) | (k, w) <- zip [rows, rows - 1 ..] position]
    unrank 0 _ = []
    unrank k i = let w = last (takeWhile (\x -> fewer U.! (k, x) <= i) [0 .. columns]) in w : unrank (k - 1) (i - fewer U.! (k, w))
    table = listArray (0, count - 1) [value (unrank rows i) | i <- [0 .. count - 1]] :: Array Int Int
    grundy position = table ! rank position
    value position = let seen = IntSet.fromList (map (grundy . snd) (bites position))
                     in until (`IntSet.notMember` seen) (+ 1) 0

main :: IO ()
main = do
  [rows, columns] <- map read <$> getArgs
  let grundy = solver rows columns
      bar = replicate rows columns
      replies = [[grundy q | (_, q) <- bites p] | (_, p) <- bites bar] `using` parList (parList rseq)
  putStrLn ("winning replies " ++ show (sum (map (length . filter (== 0)) replies)))
  putStrLn ("sum after two bites " ++ show (sum (map sum replies)))
  putStrLn ("winning openings " ++ show [bite | (bite, p) <- bites bar, grundy p == 0])
  putStrLn ("value " ++ show (grundy bar))
