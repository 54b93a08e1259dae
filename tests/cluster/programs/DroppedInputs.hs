-- A spark returns cheap thunks over its input, which `main` has dropped before it gets copies of them.
import Control.Parallel
import Data.List (foldl')
import Debug.Trace
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin n s = foldl' (\a x -> a * 6364136223846793005 + x) s [1 .. n]

weights :: Int -> [[Int]] -> [Int]
{-# NOINLINE weights #-}
weights work rows = sum (map sum rows) `pseq` sum (take 2000 results) `pseq` length results `pseq` drop 2000 results
  where results = [spin work (sum row) | row <- rows]

main :: IO ()
main = do
  [count, work] <- map read <$> getArgs
  let rows = [[spin 3 (i + j) | j <- [1 .. 3]] | i <- [1 .. count]]
      results = weights work rows
  print (sum (map sum rows))
  results `par` print (spin 400000000 1)
  print (length results)
  traceM "counted"
  print (spin 400000000 2)
  print (sum results)
