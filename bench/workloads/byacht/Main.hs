-- The value of optimal solitaire Yacht (a dice game): expectimax over a lazy array of score sheets.
-- usage: categories bonusThreshold seed
{-# LANGUAGE LambdaCase #-}
module Main where

import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import qualified Data.Map as M
import Numeric (showFFloat)
import System.Environment
import System.Exit

data Category = Upper Int | OfAKind Int | FullHouse | Run Int | Chance | Total Int | Pairs
  deriving (Eq, Show)

categories :: Int -> [Category]
categories seed =
  concat (transpose [map Upper [6, 5 .. 1], [OfAKind 3, FullHouse, Run 4, OfAKind 5, Chance, Run 5, OfAKind 4, Pairs]])
    ++ [Total (10 + (seed * k) `mod` 15) | k <- [1 ..]]

points :: Int -> [Int] -> Category -> Int
points seed dice = \case
  Upper f -> sum (filter (== f) dice)
  OfAKind 5 | shape == [5] -> 50
  OfAKind k | last shape >= k -> sum dice
  FullHouse | shape == [2, 3] -> 20 + seed `mod` 10
  Run k | any (`isInfixOf` nub dice) [[a .. a + k - 1] | a <- [1 .. 3]] -> 10 * (k - 1)
  Chance -> sum dice
  Total t | sum dice == t -> 25
  Pairs | length (filter (>= 2) shape) == 2 -> 15
  _ -> 0
  where shape = sort (map length (group dice))

multisets :: Int -> [[Int]]
multisets = go 1 where
  go _ 0 = [[]]
  go lo k = [d : ds | d <- [lo .. 6], ds <- go d (k - 1 :: Int)]

-- | Every set of dice that can be held; the 252 full rolls come first.
holds :: [[Int]]
holds = concatMap multisets [5, 4 .. 0]

number :: M.Map [Int] Int
number = M.fromList (zip holds [0 ..])

plusOne, subHolds :: Array Int [Int]
plusOne = listArray (0, 461) [[number M.! insert d h | length h < 5, d <- [1 .. 6]] | h <- holds]
subHolds = listArray (0, 251) [map (number M.!) (nub (subsequences h)) | h <- multisets 5]

-- | From the value of each roll, the expected value of each hold.
expect :: (Int -> Double) -> Array Int Double
expect f = e where e = listArray (0, 461) [if i < 252 then f i else sum (map (e !) (plusOne ! i)) / 6 | i <- [0 .. 461]]

solve :: Int -> Int -> Int -> Array (Int, Int) Double
solve n threshold seed = table
  where
    cats = zip [0 ..] (take n (categories seed))
    scores = listArray (0, 251) [[(i, c, points seed d c) | (i, c) <- cats] | d <- multisets 5] :: Array Int [(Int, Category, Int)]
    limits = ((0, 0), (bit n - 1, threshold))
    table = listArray limits (map value (range limits))
    value (0, upper) = if upper >= threshold then 35 else 0
    value (open, upper) = foldr par () [table ! (clearBit open i, upper) | (i, _) <- cats, testBit open i] `pseq` (expect (reroll (reroll final)) ! 461)
      where
        final r = maximum [fromIntegral p + table ! (clearBit open i, advance c p) | (i, c, p) <- scores ! r, testBit open i]
        advance (Upper _) p = min threshold (upper + p)
        advance _ _ = upper
    reroll f = let e = expect f in \r -> maximum (map (e !) (subHolds ! r))

main :: IO ()
main = getArgs >>= \case
  [a, b, c] -> do
    let (n, threshold) = (read a, read b)
        table = solve n threshold (read c)
        sheets = sortOn (popCount . fst) (indices table)
        values = map (table !) sheets `using` parListChunk 32 rseq
    putStrLn ("mean sheet " ++ showFFloat (Just 6) (foldl' (+) 0 values / fromIntegral (length values)) "")
    putStrLn ("game " ++ showFFloat (Just 6) (table ! (bit n - 1, 0)) "")
  _ -> die "usage: byacht categories threshold seed"
