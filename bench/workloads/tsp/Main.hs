{-# LANGUAGE BangPatterns #-}

-- | The shortest tour of random cities, by branch and bound with a shared bound. Arguments: CITIES SEED.
module Main (main) where

import Control.Parallel.Search
import Data.Array
import Data.Bits
import Data.List
import Data.Word
import System.Environment

data Cities = Cities !Int !(Array Int Int) !(Array Int [Int])

data Node = Node {at :: !Int, left :: !Int, cost :: !Int, path :: [Int]}

cities :: Int -> Word64 -> Cities
cities n seed = Cities n distances nearest
  where
    randoms = map (\x -> fromIntegral (x `shiftR` 33) `mod` 1000) (tail (iterate next seed)) :: [Int]
    next x = x * 6364136223846793005 + 1442695040888963407
    points = take n (unfoldr (\(a : b : rest) -> Just ((a, b), rest)) randoms)
    distance (a, b) (c, d) = round (sqrt (fromIntegral ((a - c) ^ 2 + (b - d) ^ 2) :: Double))
    distances = listArray (0, n * n - 1) [distance p q | p <- points, q <- points]
    nearest = listArray (0, n - 1) [sortOn (\j -> distances ! (i * n + j)) (delete i [0 .. n - 1]) | i <- [0 .. n - 1]]

-- | Each city that is left must be entered, and so must the first.
bound :: Cities -> Node -> Int
bound (Cities n distances _) (Node at left cost _) = go (left .|. 1) cost
  where
    go 0 !total = total
    go s total = let i = countTrailingZeros s in go (s .&. (s - 1)) (total + cheapest i (clearBit (setBit left at) i) maxBound)
    cheapest _ 0 !least = least
    cheapest i s least = cheapest i (s .&. (s - 1)) (min least (distances ! (i * n + countTrailingZeros s)))

extend :: Cities -> Node -> [Node]
extend (Cities n distances nearest) (Node at left cost path) =
  [Node j (clearBit left j) (cost + distances ! (at * n + j)) (j : path) | j <- nearest ! at, testBit left j]

main :: IO ()
main = do
  [n, seed] <- map read <$> getArgs
  let world = cities n (fromIntegral seed)
  case minimise (bound world) ((== 0) . left) (extend world) (Node 0 (bit n - 2) 0 [0]) of
    Just tour -> print (bound world tour, reverse (path tour))
    Nothing -> putStrLn "no tour"
