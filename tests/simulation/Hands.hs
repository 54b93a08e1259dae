-- Sparks whose inputs are lazy lists that have barely begun.
module Main (main) where

import Control.Parallel (pseq)
import Control.Parallel.Strategies
import Data.List (foldl', transpose)
import System.Environment (getArgs)

stir :: Int -> Int
stir x = foldl' (\h i -> (h * 31 + i) `mod` 1000003) x [1 .. 400]

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

main :: IO ()
main = do
  [shape] <- getArgs
  let pool = [(i, [i]) | i <- [length shape .. 2048]]
      play = map (\(x, trail) -> (stir x, take 2 (x : trail)))
      deal hand = concat . parMap rdeepseq (play . hand) . take 32 . transpose . chunks 32
      next = case shape of
        "whole" -> \xs -> length xs `pseq` deal id xs
        "endless" -> deal (take 64) . cycle
        _ -> \xs -> deal (take 64) (xs ++ xs ++ error "nothing reads this far")
  print (sum (map fst (iterate next pool !! 4)))
