-- Finds the primitive solutions of a^4 + b^4 + c^4 + d^4 + e^4 = y^4 + z^4 with a <= b <= c <= d <= e and c bounded, by
-- meeting in the middle. The sums of three powers are tabulated by their residue, and every z probes that table.
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import qualified Data.IntMap.Strict as IntMap
import Data.List (maximumBy)
import Data.Ord (comparing)
import System.Environment (getArgs)

type Table = Array Int (IntMap.IntMap [(Int, Int, Int)])

modulus :: Int
modulus = 13 * 29

fourth :: Int -> Int
fourth x = let s = x * x in s * s

triples :: Int -> Table
triples bound = listArray (0, modulus - 1) (parMap rdeepseq withResidue [0 .. modulus - 1])
  where
    roots = accumArray (flip (:)) [] (0, modulus - 1) [(fourth a `mod` modulus, a) | a <- [bound, bound - 1 .. 1]]
    withResidue r = IntMap.fromListWith (++)
      [ (fourth a + two, [(a, b, c)])
      | c <- [1 .. bound], b <- [1 .. c], let two = fourth b + fourth c
      , a <- takeWhile (<= b) (roots ! ((r - two) `mod` modulus)) ]

-- Those for one z. y may be 0.
solutions :: Int -> Table -> Int -> [[Int]]
solutions bound table z =
  [ terms
  | y <- [0 .. z], let total = fourth y + fourth z
  , e <- takeWhile (\x -> fourth x < total) [1 ..], 5 * fourth e >= total, e /= y, e /= z
  , d <- takeWhile (\x -> fourth x + fourth e < total) [1 .. e]
  , let rest = total - fourth e - fourth d, rest <= 3 * fourth (min d bound)
  , (a, b, c) <- IntMap.findWithDefault [] rest (table ! (rest `mod` modulus)), c <= d
  , let terms = [a, b, c, d, e, y, z], y `notElem` [a, b, c, d], foldr1 gcd terms == 1 ]

main :: IO ()
main = do
  [bound, top] <- map read <$> getArgs
  let table = triples bound
      found = parMap rdeepseq (solutions bound table) [1 .. top]
  putStrLn ("sums " ++ show (sum (map IntMap.size (elems table))))
  putStrLn ("solutions " ++ show (sum (map length found)))
  putStrLn ("with one power " ++ show (length [() | [_, _, _, _, _, 0, _] <- concat found]))
  putStrLn ("richest " ++ show (maximumBy (comparing snd) (zip [1 :: Int ..] (map length found))))
  putStrLn ("last " ++ show (last (concat found)))
