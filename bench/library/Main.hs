{-# LANGUAGE BangPatterns #-}

-- Short benchmarks of the library, one for each common way of using it. Arguments: CASE SCALE, or none to list them.
module Main (main) where

import Control.Monad (foldM, forM_, guard, replicateM)
import Data.Array
import Data.Bits (xor)
import qualified Data.IntMap.Strict as IntMap
import qualified Data.IntSet as IntSet
import Data.List
import qualified Data.Map.Strict as Map
import Data.Maybe (fromMaybe)
import Data.Ratio ((%))
import qualified Data.Set as Set
import qualified Hashes
import Noise
import qualified Randoms
import System.Environment (getArgs)
import qualified Texts
import qualified Vectors

mapCount, mapLookup, mapUnion, setSearch, setQueue, setOfLists :: Int -> Int
mapCount n = Map.size (Map.fromListWith (+) [(noise 100000 i, 1 :: Int) | i <- [1 .. 20000 * n]])
mapLookup n = sum [Map.findWithDefault 0 (noise 20000 i) table | i <- [1 .. 60000 * n]]
  where
    table = Map.fromList [(k, k) | k <- [0, 2 .. 20000]]
mapUnion n = sum [sum (Map.unionWith (+) (small i) (small (i + 1))) | i <- [1 .. 500 * n]]
  where
    small i = Map.fromList [(noise 100 (i * 50 + k), k) | k <- [1 .. 50]]
setSearch n = go (Set.singleton (0, 0)) [(0, 0)]
  where
    go :: Set.Set (Int, Int) -> [(Int, Int)] -> Int
    go seen [] = Set.size seen
    go seen frontier = uncurry go (foldl' visit (seen, []) (concatMap moves frontier))
    visit (!seen, new) p = if Set.member p seen then (seen, new) else (Set.insert p seen, p : new)
    moves (x, y) = [(x + a, y + b) | (a, b) <- [(1, 2), (2, 1), (-1, 2), (2, -1)], abs (x + a) + abs (y + b) < 8 * n]
setQueue n = go (15000 * n) (Set.fromList [(noise 1000 i, i) | i <- [1 .. 5000]]) 0
  where
    go :: Int -> Set.Set (Int, Int) -> Int -> Int
    go steps queue !total = case Set.minView queue of
      Just ((cost, i), rest) | steps > 0 -> go (steps - 1) (Set.insert (cost + noise 1000 steps, i) rest) (total + i)
      _ -> total
setOfLists n = Set.size (Set.fromList [[noise 4 (i * 9 + k) | k <- [1 .. 8]] | i <- [1 .. 6000 * n]])

intMapCount, intMapLookup, intMapFold, intMapQueue, intMapUnion, intSetDense, intSetSparse :: Int -> Int
intMapCount n = IntMap.size (IntMap.fromListWith (+) [(noise 100000 i, 1 :: Int) | i <- [1 .. 20000 * n]])
intMapLookup n = sum [IntMap.findWithDefault 0 (noise 20000 i) table | i <- [1 .. 60000 * n]]
  where
    table = IntMap.fromList [(k, k) | k <- [0, 2 .. 20000]]
intMapFold n = sum [k * v | i <- [1 .. 200 * n], (k, v) <- IntMap.toList (IntMap.map (+ i) table), even v]
  where
    table = IntMap.fromList (zip [1 .. 1000] [5 ..])
intMapQueue n = go (20000 * n) (IntMap.fromList [(noise 100000 i, i) | i <- [1 .. 2000]])
  where
    go :: Int -> IntMap.IntMap Int -> Int
    go steps queue = case IntMap.minViewWithKey queue of
      Just ((cost, i), rest) | steps > 0 -> go (steps - 1) (IntMap.insert (cost + 1 + noise 100000 steps) i rest)
      _ -> IntMap.size queue
intMapUnion n = sum [sum (IntMap.unionWith (+) a b) | a <- maps, b <- maps]
  where
    maps = [IntMap.fromList [(noise 100 (i * 50 + k), k) | k <- [1 .. 30]] | i <- [1 .. 14 * n]]
intSetDense n = sum [IntSet.size (IntSet.intersection a b) | _ <- [1 .. n], a <- sets, b <- sets]
  where
    sets = [IntSet.fromList [noise 200 (i * 100 + k) | k <- [1 .. 100]] | i <- [1 .. 400 + n]]
intSetSparse n = IntSet.size (foldl' (flip IntSet.insert) IntSet.empty [noise (2 ^ 40) i | i <- [1 .. 5000 * n]])

arrayTable, arrayUpdate, arrayHistogram :: Int -> Int
arrayTable n = sum [distance i | i <- [1 .. n]]
  where
    distance i = table ! (300, 300)
      where
        table = listArray ((0, 0), (300, 300)) (map cell (range ((0, 0), (300, 300)))) :: Array (Int, Int) Int
        cell (r, c)
          | r == 0 || c == 0 = r + c
          | otherwise =
              minimum [table ! (r - 1, c) + 1, table ! (r, c - 1) + 1, table ! (r - 1, c - 1) + noise 2 (i + r * c)]
arrayUpdate n = sum (foldl' step (listArray (0, 80) [0 ..]) [1 .. 50000 * n])
  where
    step :: Array Int Int -> Int -> Array Int Int
    step board i = let !x = board ! noise 81 (-i) + 1 in board // [(noise 81 i, x)]
arrayHistogram n = maximum (accumArray (+) 0 (0, 999) [(noise 1000 i, 1) | i <- [1 .. 500000 * n]])

sortLong, sortShort, listSets, numbered, permuted, listMonad :: Int -> Int
sortLong n = sum (zipWith xor [1 ..] (sort (map (noise 1000000) [1 .. 4000 * n])))
sortShort n = sum [sum (map length (group (sortOn negate (map (noise 9) [i .. i + 12])))) | i <- [1 .. 4000 * n]]
listSets n = sum [length (nub xs \\ take 5 xs) | i <- [1 .. 3000 * n], let xs = map (noise 30) [i .. i + 30]]
numbered n = sum [x * k | i <- [1 .. 3000 * n], (x, k) <- zip table [0 ..], x < i]
  where
    table = map (noise 100000) [1 .. 200 + n]
permuted n = length [() | i <- [1 .. n], p <- permutations [i .. i + 7], sum (zipWith (*) p [1 ..]) `mod` 7 == 0]
listMonad n = length $ do
  i <- [1 .. n]
  xs <- replicateM 7 [i .. i + 4]
  guard (fromMaybe 0 (foldM (\total x -> if total > 30 * i then Nothing else Just (total + x)) 0 xs) `mod` 3 == 0)

smallIntegers, modular, bigIntegers, ratios, elementary, showing, reading :: Int -> Int
smallIntegers n = sum [collatz k 0 | k <- [1 .. 2000 * toInteger n]]
  where
    collatz :: Integer -> Int -> Int
    collatz k !steps = if k == 1 then steps else collatz (if even k then k `div` 2 else 3 * k + 1) (steps + 1)
modular n = fromInteger (foldl' (\x k -> (x * x + k) `mod` (2 ^ 61 - 1)) 3 [1 .. 50000 * toInteger n])
bigIntegers n = fromInteger (foldl' (\x k -> (x * x + k) `mod` (2 ^ 127 - 1)) 3 [1 .. 30000 * toInteger n])
ratios n = length [() | a <- [1 .. 50 * toInteger n], b <- [1 .. 200], 1 % a + 2 % b < 1 % 40]
elementary n =
  round (sum [exp (-x) * sin x + log x + x ** 0.3 | i <- [1 .. 30000 * n], let x = fromIntegral i / 1e5 :: Double])
showing n = length (show [(i, fromIntegral i / 7 :: Double) | i <- [1 .. 1500 * n]])
reading n = sum (map read (words (unwords (map show [1 .. 3000 * n]))))

cases :: [(String, Int -> IO ())]
cases =
  ("printing", \n -> forM_ [1 .. 20000 * n] print)
    : map (fmap (print .)) (own ++ Vectors.cases ++ Randoms.cases ++ Hashes.cases ++ Texts.cases)
  where
    own =
      [ ("mapCount", mapCount), ("mapLookup", mapLookup), ("mapUnion", mapUnion)
      , ("setSearch", setSearch), ("setQueue", setQueue), ("setOfLists", setOfLists)
      , ("intMapCount", intMapCount), ("intMapLookup", intMapLookup), ("intMapFold", intMapFold)
      , ("intMapQueue", intMapQueue), ("intMapUnion", intMapUnion)
      , ("intSetDense", intSetDense), ("intSetSparse", intSetSparse)
      , ("arrayTable", arrayTable), ("arrayUpdate", arrayUpdate), ("arrayHistogram", arrayHistogram)
      , ("sortLong", sortLong), ("sortShort", sortShort), ("listSets", listSets)
      , ("numbered", numbered), ("permuted", permuted), ("listMonad", listMonad)
      , ("smallIntegers", smallIntegers), ("modular", modular), ("bigIntegers", bigIntegers), ("ratios", ratios)
      , ("elementary", elementary), ("showing", showing), ("reading", reading)
      ]

main :: IO ()
main = do
  args <- getArgs
  case args of
    [] -> mapM_ (putStrLn . fst) cases
    [name, scale] | Just run <- lookup name cases -> run (read scale)
    _ -> error "usage: library [CASE SCALE]"
