-- Shortest star addition chains for a range of numbers, by iterative deepening, and how much they save over the
-- binary method. Each number is a spark, and their costs differ widely.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List (maximumBy)
import qualified Data.Map.Strict as Map
import Data.Ord (comparing)
import System.Environment (getArgs)

log2 :: Int -> Int
log2 n = length (takeWhile (> 1) (iterate (`div` 2) n))

-- The ways to reach the target in exactly so many more steps. A chain has its largest member first.
extend :: Int -> Int -> [Int] -> [[Int]]
extend target 0 chain = [chain | head chain == target]
extend target left chain =
  [ done
  | next <- takeWhile (\x -> x `shiftL` (left - 1) >= target) (dropWhile (> target) (map (+ head chain) chain))
  , done <- extend target (left - 1) (next : chain) ]

shortest :: Int -> [Int]
shortest target = head [chain | steps <- [log2 target ..], chain <- extend target steps [1]]

main :: IO ()
main = do
  [from, to] <- map read <$> getArgs
  let chains = parMap rdeepseq shortest [from .. to]
      saving chain = log2 (head chain) + popCount (head chain) - length chain
      tally f = Map.toList (Map.fromListWith (+) [(f chain, 1 :: Int) | chain <- chains])
  putStrLn ("lengths " ++ show (tally (subtract 1 . length)))
  putStrLn ("savings " ++ show (tally saving))
  putStrLn ("best " ++ show (reverse (maximumBy (comparing saving) chains)))
