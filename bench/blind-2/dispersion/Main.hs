-- The maximum diversity problem, by branch and bound: choose m of n items so that the sum of the
-- distances between them is largest. A node takes or drops its most promising candidate. The bound
-- credits a candidate with its distances to the chosen, and half of its longest to other candidates.
-- Arguments: n (at most 62), m, and a seed.
module Main (main) where

import Control.Parallel.Search (minimise)
import Data.Array (Array)
import Data.Array.Unboxed
import Data.Bits (bit, clearBit, popCount, testBit)
import Data.List (sort, sortBy, sortOn)
import Data.Ord (comparing, Down (..))
import System.Environment (getArgs)

data Problem = Problem
  { items :: [Int]
  , wanted :: Int
  , distance :: UArray (Int, Int) Int
  , farthest :: Array Int [(Int, Int)] -- ^ The other items and their distances, longest first
  }

data Node = Node
  { chosen :: [Int]
  , candidates :: !Int -- ^ A set of bits
  , value :: !Int
  , optimistic :: !Int
  , favourite :: !Int
  }

randomProblem :: Int -> Int -> Int -> Problem
randomProblem n m seed = Problem vs m d (listArray (0, n - 1) (map others vs))
  where
    vs = [0 .. n - 1]
    randoms = map (`mod` 1000) (drop 5 (iterate (\x -> x * 48271 `mod` 2147483647) seed))
    pairs = zip [(i, j) | i <- vs, j <- [0 .. i - 1]] randoms
    d = accumArray (+) 0 ((0, 0), (n - 1, n - 1)) (concat [[((i, j), r), ((j, i), r)] | ((i, j), r) <- pairs])
    others v = sortOn (Down . snd) [(w, d ! (v, w)) | w <- vs, w /= v]

pull :: Problem -> [Int] -> Int -> Int
pull p taken v = sum [distance p ! (v, w) | w <- taken]

node :: Problem -> [Int] -> Int -> Int -> Node
node p taken open worth
  | left == 0 = Node taken 0 worth worth 0
  | otherwise = Node taken open worth (worth + sum (map fst best) `div` 2) (snd (head best))
  where
    left = wanted p - length taken
    best = take left (sortBy (comparing (Down . fst)) [(credit v, v) | v <- items p, testBit open v])
    credit v = 2 * pull p taken v + sum (take (left - 1) [d | (w, d) <- farthest p ! v, testBit open w])

branch :: Problem -> Node -> [Node]
branch p x =
  node p (v : chosen x) rest (value x + pull p (chosen x) v)
    : [node p (chosen x) rest (value x) | popCount rest + length (chosen x) >= wanted p]
  where
    v = favourite x
    rest = clearBit (candidates x) v

main :: IO ()
main = do
  [n, m, seed] <- map read <$> getArgs
  let p = randomProblem n m seed
  case minimise (negate . optimistic) ((== m) . length . chosen) (branch p) (node p [] (bit n - 1) 0) of
    Nothing -> putStrLn "no choice"
    Just x -> putStrLn ("diversity " ++ show (value x) ++ " with " ++ show (sort (chosen x)))
