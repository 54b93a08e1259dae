-- A little parallel work, and then main builds a Map and reads it. It fits on one node.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import qualified Data.Map.Strict as M
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

main :: IO ()
main = do
  [sparks, n] <- map read <$> getArgs
  print (sum (parMap rseq (spin 10000000) [1 .. sparks]))
  let m = foldl' (\a i -> M.insert (spin 1 i) i a) M.empty [1 .. n]
  print (M.size m)
  print (sum [M.findWithDefault 0 (spin 1 i) m | i <- [1 .. n]])
  print (M.foldl' (+) 0 m)
