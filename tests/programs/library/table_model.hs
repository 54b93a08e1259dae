{-# LANGUAGE BangPatterns #-}
-- Random series of operations give what Data.Map gives, from empty tables to ones of many shards and blocks.
-- Arguments: SEED SERIES LARGEST.
import Control.DeepSeq
import Control.Parallel.Table (Key, Table)
import qualified Control.Parallel.Table as T
import Data.Bits
import Data.List
import qualified Data.Map.Strict as Map
import qualified Data.Set as Set
import System.Environment

noise :: Int -> Int -> Int
noise a b = let x = (a * 0x9e3779b97f4a7c1 + b) * 0x2545f4914f6cdd1d in shiftR (x `xor` shiftR x 29 * 0x1b873593) 8 .&. 0xfffffffffff

-- A table, and the map that it should equal.
data Pair k v = Pair !(Table k v) !(Map.Map k v)

-- How numbers become keys and values, and back; and an associative and commutative function.
data Kind k v = Kind (Int -> k) (k -> Int) (Int -> v) (v -> Int) (v -> v -> v)

series :: (Key k, Key v, Ord k, Eq v) => Kind k v -> Int -> Int -> [(Bool, Int, Int)]
series (Kind key ofKey value ofValue plus) seed size = map check (scanl step (fresh 0) [1 .. 7])
  where
    fresh n = Pair (T.fromListWith plus pairs) (Map.fromListWith plus pairs)
      where
        count = [size, size, size `div` 50] !! (noise seed n `mod` 3)
        pairs = [(key (noise n i `mod` (size + 1)), value (noise seed i)) | i <- [1 .. count]]
    weigh k v = noise (ofKey k) (ofValue v)
    lopsided a b = value (3 * ofValue a - ofValue b)
    step (Pair t m) n = case (noise seed n `mod` 9, fresh n) of
      (0, Pair u o) -> Pair (T.unionWith lopsided t u) (Map.unionWith lopsided m o)
      (1, Pair u o) -> Pair (T.intersectionWith lopsided u t) (Map.intersectionWith lopsided o m)
      (2, Pair u o) -> Pair (T.difference t u) (Map.difference m o)
      (3, _) -> let f k v = value (weigh k v) in Pair (T.mapWithKey f t) (Map.mapWithKey f m)
      (4, _) -> let f k v = weigh k v `mod` 4 > 0 in Pair (T.filterWithKey f t) (Map.filterWithKey f m)
      (5, _) -> let f k v = weigh k v `mod` 200 == 0 in Pair (T.filterWithKey f t) (Map.filterWithKey f m)
      (6, _) -> regrouped (\k v -> [(key 0, v), (key (weigh k v `mod` 20), v)])
      (7, _) -> regrouped (\k v -> [(key (noise (weigh k v) i `mod` (size + 1)), v) | i <- [0 .. size `div` Map.size m]])
      _ -> regrouped (\k v -> [(key (ofKey k + i), v) | i <- [1 .. weigh k v `mod` 3]])
      where
        regrouped f = Pair (T.regroup plus f t) (Map.fromListWith plus (concatMap (uncurry f) (Map.toList m)))
    check (Pair t m) = (and agreements, T.size t, foldl' noise 0 (map (uncurry weigh) (T.toList t)))
      where
        agreements =
          [ T.size t == Map.size m, Map.fromList (T.toList t) == m
          , T.reduce (+) 7 weigh t == 7 + sum (map (uncurry weigh) (Map.toList m))
          , T.reduce (++) [] (\k _ -> [k]) t == T.keys t
          , and [T.lookup k t == Map.lookup k m | k <- map key [0 .. 40]] ]

digits :: Int -> [Int]
digits n = replicate (n `mod` 4 * 5) 9 ++ [n]

bySets :: Ord s => (s -> [s]) -> [s] -> [Set.Set s]
bySets next = go Set.empty
  where
    go seen found = let new = Set.fromList found Set.\\ seen in
      if null new then [] else new : go (Set.union seen new) (concatMap next (Set.toList new))

searches :: (Key s, Ord s, Show s) => (Int -> s) -> (s -> Int) -> Int -> Int -> IO ()
searches state number seed size = do
  let next s = [state (noise (number s) i `mod` size) | i <- [0 .. noise seed (number s) `mod` (3 + seed `mod` 9)]] ++ [s]
      starts = map state [0, 1, 1]
      found = T.levels next starts
      goal s = number s `mod` (size `div` 2 + 1) == 2
  print (map (Set.fromList . T.keys) found == bySets next starts, map T.size found, map number <$> T.shortestPath next goal starts)

main :: IO ()
main = do
  [first, count, largest] <- map read <$> getArgs
  print (T.size (T.empty :: Table Int Int), rnf (T.levels (: []) ([] :: [Int])), T.shortestPath (: []) (> 1) [1 :: Int])
  sequence_
    [ case seed `mod` 4 of
        0 -> print (series (Kind id id id id (+)) seed size) >> searches id id seed (2 * size + 1)
        1 -> print (series (Kind id id (const ()) (const 0) const) seed size)
        2 -> print (series (Kind digits last id id xor) seed size) >> searches digits last seed (2 * size + 1)
        _ -> print (series (Kind show read (\n -> toInteger n ^ (n `mod` 3)) fromInteger (+)) seed size)
    | seed <- take count [first ..], let size = [largest, 0, 1, 30, largest `div` 40] !! (seed `mod` 5) ]
