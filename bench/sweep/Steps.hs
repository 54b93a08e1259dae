-- | One row of a sweep, which takes as long as it is told to. Arguments: STEPS SEED.
module Main (main) where

import Data.List (foldl')
import System.Environment (getArgs)

main :: IO ()
main = do
  [steps, seed] <- map read <$> getArgs
  print (seed, foldl' (\a _ -> a * 31 `rem` 1000003) seed [1 .. steps :: Int] :: Int)
