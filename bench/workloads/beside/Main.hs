-- Lazy searches beside a large table that stays live. Arguments: SEARCH SIZE ENTRIES.
module Main (main) where

import Control.Parallel.Strategies
import Data.List
import qualified Data.IntMap.Strict as IM
import System.Environment (getArgs)

data Tree a = Node a [Tree a]

-- | The candidates that begin with the given choice.
candidates :: String -> Int -> Int -> [[Int]]
candidates "permutations" n first = map (first :) (permutations (delete first [1 .. n]))
candidates "subsets" n first = map (first :) (subsequences [1 .. 2 * n])
candidates "words" n first = map (first :) (mapM (const [1 .. 4]) [1 .. n])
candidates "tree" n first = [xs | xs <- labels (grow [first]), length xs == n]
  where
    grow xs = Node xs [grow (x : xs) | length xs < n, x <- [1 .. n], x `notElem` xs]
    labels (Node x kids) = x : concatMap labels kids
candidates _ n first = go [first]
  where
    go xs | length xs == n = [xs]
          | otherwise = [ys | x <- [1 .. n], x `notElem` xs, ys <- go (x : xs)]

main :: IO ()
main = do
  [search, size, entries] <- getArgs
  let table = IM.fromDistinctAscList [(k, k * k `mod` 1009) | k <- [0 .. read entries]]
      score xs = table IM.! (foldl' (\h x -> 31 * h + x) 0 xs `mod` 512)
      total first = foldl' (+) 0 (map score (candidates search (read size) first))
  print (table `seq` sum (parMap rseq total [1 .. read size]), IM.size table)
