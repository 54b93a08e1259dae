{-# LANGUAGE BangPatterns #-}

module Randoms (cases) where

import Control.Monad.State.Strict
import System.Random

cases :: [(String, Int -> Int)]
cases = [("randomDice", dice), ("randomDarts", darts), ("randomSplit", splitting), ("randomState", stateful)]

dice, darts, splitting, stateful :: Int -> Int
dice n = sum (take (400000 * n) (randomRs (1, 6) (mkStdGen n)))
darts n = go (200000 * n) 0 (mkStdGen n)
  where
    go :: Int -> Int -> StdGen -> Int
    go 0 !hits _ = hits
    go left hits g0 = go (left - 1) (hits + fromEnum (x * x + y * y < (1 :: Double))) g2
      where
        (x, g1) = random g0
        (y, g2) = randomR (-1, 1) g1
splitting n = go (200000 * n) (mkStdGen n)
  where
    go :: Int -> StdGen -> Int
    go 1 g = fst (uniformR (0, 1023) g)
    go size g = let (a, b) = split g in go (size `quot` 2) a + go (size - size `quot` 2) b
stateful n = evalState (foldM walk 0 [1 .. 2000 * n]) (mkStdGen n)
  where
    walk !best i = max best . fromInteger . sum <$> replicateM 30 (state (randomR (0, toInteger i)))
