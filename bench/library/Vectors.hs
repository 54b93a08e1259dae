{-# LANGUAGE BangPatterns #-}

module Vectors (cases) where

import Control.Monad
import Control.Monad.ST
import Data.List (foldl')
import qualified Data.Set as Set
import qualified Data.Vector as V
import qualified Data.Vector.Mutable as B
import qualified Data.Vector.Unboxed as U
import qualified Data.Vector.Unboxed.Mutable as M
import Noise

cases :: [(String, Int -> Int)]
cases =
  [ ("vectorPipeline", pipeline), ("vectorSieve", sieve), ("vectorKnapsack", knapsack), ("vectorRows", rows)
  , ("vectorMatrix", matrix), ("vectorBoards", boards), ("vectorLazy", lazyTable), ("vectorUnions", unions)
  , ("vectorAppend", appending), ("vectorPairs", pairs), ("vectorMonadic", monadic), ("vectorShuffle", shuffle)
  ]

pipeline, sieve, knapsack, rows, matrix, boards, lazyTable, unions, appending, pairs, monadic, shuffle :: Int -> Int
pipeline n = U.sum . U.map (\x -> x * x) . U.filter ((< 5) . noise 8) $ U.enumFromN 0 (1000000 * n)
sieve n = U.length $ U.filter id $ U.create $ do
  let top = 600000 * n
  marks <- M.replicate (top + 1) True
  forM_ (takeWhile (\p -> p * p <= top) [2 ..]) $ \p -> do
    prime <- M.read marks p
    when prime (forM_ [p * p, p * p + p .. top] (\k -> M.write marks k False))
  return marks
knapsack n = U.last $ U.create $ do
  best <- M.replicate 20001 0
  U.forM_ (U.generate (100 * n) (\i -> (1 + noise 300 i, noise 999 (-i)))) $ \(weight, value) ->
    forM_ [20000, 19999 .. weight] $ \room ->
      M.unsafeRead best (room - weight) >>= \x -> M.unsafeModify best (max (x + value)) room
  return best
rows n = U.last (foldl' next (U.enumFromN 0 2001) [1 .. 300 * n])
  where
    word = U.generate 2000 (noise 4)
    next row i = U.scanl' (\left x -> min (left + 1) x) i $
      U.zipWith3 (\c corner up -> min (up + 1) (corner + fromEnum (c /= noise 4 (-i)))) word row (U.tail row)
matrix n = round (V.sum (V.map U.sum (iterate (times start) start !! n)))
  where
    start = V.generate 120 (\r -> U.generate 120 (\c -> fromIntegral (noise 100 (120 * r + c)) / 5900 :: Double))
    times a b = V.map (\row -> U.generate 120 (\c -> U.sum (U.zipWith (*) row (b V.! c)))) a
boards n = Set.size (Set.fromList (scanl move (U.enumFromN (0 :: Int) 16) [1 .. 4000 * n]))
  where
    move board i = let (a, b) = noise 256 i `quotRem` 16 in board U.// [(a, board U.! b), (b, board U.! a)]
lazyTable n = sum [V.last (table k) | k <- [1 .. 4 * n]]
  where
    table k = let t = V.generate 20000 (\i -> if i < 2 then k else (t V.! (i - 1) + t V.! (i `quot` 2)) `rem` 9973) in t
unions n = runST $ do
  let size = 20000 * n
  parents <- U.thaw (U.enumFromTo 0 (size - 1))
  let root x = M.read parents x >>= \p -> if p == x then return x else root p >>= \r -> r <$ M.write parents x r
      unite !parts i = do
        a <- root (noise size i)
        b <- root (noise size (-i))
        if a == b then return parts else parts - 1 <$ M.write parents a b
  foldM unite size [1 .. 2 * size]
appending n = U.sum (foldl' turn (U.enumFromN 0 2000) [1 .. 2000 * n])
  where
    turn v i = let (front, back) = U.splitAt (1 + noise 1000 i) v in U.snoc (back U.++ U.tail front) i
pairs n = sum [U.maxIndex (U.accumulate (+) (U.replicate 100 0) (U.filter ((> k) . snd) edges)) | k <- [1 .. 20 * n]]
  where
    edges = U.fromList [(noise 100 i, noise 4000 (-i)) | i <- [1 .. 20000]]
monadic n = runST $ do
  counter <- M.replicate 1 0
  let draw = M.modify counter (+ 1) 0 >> noise 1000 <$> M.read counter 0
  foldM (\ !total i -> (\v -> total + v U.! i + U.last v) <$> U.replicateM 500000 draw) 0 [1 .. n]
shuffle n = V.head (V.modify mix (V.enumFromN 0 5000))
  where
    mix deck = forM_ [1 .. 300000 * n] (\i -> B.swap deck (noise 4096 i) (noise 4096 (-i)))
