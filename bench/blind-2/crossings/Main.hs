-- Counts the perfect matchings of n points on a line in which no k + 1 arcs all cross.
-- They correspond to walks from the empty Young diagram back to it that add or remove a cell
-- at each step and never have more than k rows. The diagrams of one step, with their large
-- counts, are held in shards by their two longest rows, and the shards exchange them every step.
-- Arguments: n, k (at least 3), and the number of shards.
module Main (main) where

import Control.Parallel (pseq)
import Control.Parallel.Strategies (parMap, rdeepseq)
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

-- | The two longest rows.
type Top = (Int, Int)

-- | The lengths of the other rows, zeros included, and the walks that end there.
type Group = Map [Int] Integer

type Shard = Map Top Group

owner :: Int -> Top -> Int
owner shards (a, b) = (a * 7919 + b * b * 31 + b) `mod` shards

-- | The rows after one cell is added or removed, under a row of the given length.
changes :: Int -> [Int] -> [[Int]]
changes _ [] = []
changes above (r : rs) =
  [r + 1 : rs | r < above] ++ [r - 1 : rs | r > longest rs] ++ map (r :) (changes r rs)

longest :: [Int] -> Int
longest [] = 0
longest (r : _) = r

-- | One step from a group, keeping the diagrams that can be emptied in the steps that are left.
moves :: Int -> Top -> Group -> [(Top, Group)]
moves left (a, b) group = filter (not . Map.null . snd) [(top, fit top g) | (top, g) <- results]
  where
    results =
      [((a, b), below), ((a + 1, b), group)]
        ++ [((a - 1, b), group) | a > b]
        ++ [((a, b + 1), group) | a > b]
        ++ [((a, b - 1), Map.filterWithKey (\rows _ -> longest rows < b) group) | b > 0]
    below = Map.fromListWith (+) [(rows', c) | (rows, c) <- Map.toList group, rows' <- changes b rows]
    fit (x, y) = Map.filterWithKey (\rows _ -> x + y + sum rows <= left)

merge :: Shard -> Shard -> Shard
merge = Map.unionWith (Map.unionWith (+))

-- | What a shard sends, by receiver.
post :: Int -> Int -> Shard -> IntMap Shard
post shards left shard =
  IntMap.fromListWith merge
    [(owner shards top', Map.singleton top' g') | (top, g) <- Map.toList shard, (top', g') <- moves left top g]

step :: Int -> Int -> [Shard] -> [Shard]
step shards left current = parMap rdeepseq receive [0 .. shards - 1]
  where
    mail = parMap rdeepseq (post shards left) current
    receive i = foldl' merge Map.empty [m | Just m <- map (IntMap.lookup i) mail]

diagrams :: [Shard] -> Int
diagrams shards = sum [Map.size g | shard <- shards, g <- Map.elems shard]

-- | The last shards, and how many diagrams there were at each step.
walk :: Int -> Int -> [Int] -> [Shard] -> ([Shard], [Int])
walk _ 0 sizes current = (current, sizes)
walk shards left sizes current = size `pseq` walk shards (left - 1) (size : sizes) next
  where
    next = step shards (left - 1) current
    size = diagrams next

main :: IO ()
main = do
  [n, k, shards] <- map read <$> getArgs
  let start = Map.singleton (0, 0) (Map.singleton (replicate (k - 2) 0) 1)
      (final, sizes) = walk shards n [] (start : replicate (shards - 1) Map.empty)
  putStrLn ("matchings " ++ show (sum [sum g | shard <- final, g <- Map.elems shard]))
  putStrLn ("diagrams " ++ show (sum sizes) ++ ", at most " ++ show (maximum sizes) ++ " at once")
