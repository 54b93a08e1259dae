-- A loser looks for something in a shared lazy list, and never finds it.
import Control.Parallel.Search (minimise)
import Data.Bits
import Data.List (foldl')
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

main :: IO ()
main = do
  [mode, work] <- getArgs
  let from k = iterate (+ 2) (k :: Int)
      shared = from (2 * length mode)
      solution :: Int -> Bool
      solution 0 = False
      solution 1 = spin (read work) 1 /= 0 && 100 `elem` shared
      solution k = 101 `elem` (if mode == "shared" then shared else from k)
  print (minimise id solution (\k -> if k == 0 then [2, 1] else []) 0)
