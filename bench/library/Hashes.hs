{-# LANGUAGE BangPatterns, DeriveGeneric #-}

module Hashes (cases) where

import qualified Data.HashMap.Strict as Map
import qualified Data.HashSet as Set
import Data.Hashable
import Data.List (foldl')
import GHC.Generics (Generic)
import Noise

cases :: [(String, Int -> Int)]
cases =
  [ ("hashCount", count), ("hashLookup", lookups), ("hashSearch", search), ("hashWords", strings)
  , ("hashUnion", unions), ("hashChurn", churn), ("hashFold", folds)
  ]

data Square = Square !Int !Int deriving (Eq, Generic)

instance Hashable Square

count, lookups, search, strings, unions, churn, folds :: Int -> Int
count n = Map.size (Map.fromListWith (+) [(noise 100000 i, 1 :: Int) | i <- [1 .. 60000 * n]])
lookups n = sum [Map.findWithDefault 0 (noise 20000 i) table | i <- [1 .. 200000 * n]]
  where
    table = Map.fromList [(k, k) | k <- [0, 2 .. 20000]]
search n = go (Set.singleton (Square 0 0)) [Square 0 0]
  where
    go seen [] = Set.size seen
    go seen frontier = uncurry go (foldl' visit (seen, []) (concatMap moves frontier))
    visit (!seen, new) p = if Set.member p seen then (seen, new) else (Set.insert p seen, p : new)
    moves (Square x y) =
      [Square (x + a) (y + b) | (a, b) <- [(1, 2), (2, 1), (-1, 2), (2, -1)], abs (x + a) + abs (y + b) < 16 * n]
strings n = Map.size (foldl' (\m i -> Map.insertWith (+) (show (noise 30000 i)) i m) Map.empty [1 .. 15000 * n])
unions n = sum [sum (Map.unionWith (+) a b) + Map.size (Map.intersection a b) | a <- maps, b <- maps]
  where
    maps = [Map.fromList [(noise 100 (i * 50 + k), k) | k <- [1 .. 30]] | i <- [1 .. 10 * n]]
churn n =
  Set.size (foldl' (\s i -> Set.insert (noise 4000 i) (Set.delete (noise 4000 (-i)) s)) Set.empty [1 .. 50000 * n])
folds n = sum [k * v | i <- [1 .. 200 * n], (k, v) <- Map.toList (Map.map (+ i) table), even v]
  where
    table = Map.fromList (zip [1 .. 1000] [5 ..])
