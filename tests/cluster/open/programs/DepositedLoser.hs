-- Some losers, each of which builds a list of its own without end, and then the winner. They share nothing.
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

from :: Int -> [Int]
{-# NOINLINE from #-}
from k = [k .. k + 2 ^ 50]

check :: Int -> Int -> Bool
{-# NOINLINE check #-}
check work k = spin work k /= 0

main :: IO ()
main = do
  [losers, work, warm] <- map read <$> getArgs
  print (sum (parMap rseq (spin 10000000) [1 .. warm]))
  let solution :: Int -> Bool
      solution 0 = False
      solution k | k < 2 = check work k
      solution k = let xs = from k in sum xs + length xs > 0
  losers `seq` work `seq` print (minimise id solution (\k -> if k == 0 then [losers + 1, losers .. 1] else []) 0)
