-- A lazy array of unboxed rows of 256 KiB. Arguments: the rows, and how often all are read.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

row :: Int -> UArray Int Int
row seed = listArray (0, 32767) (iterate (\x -> x * 6364136223846793005 + 1) seed)

main :: IO ()
main = do
  [n, passes] <- map read <$> getArgs
  let seed = sum (parMap rseq (\i -> foldl' (\a b -> a * 31 + b) i [1 .. 1000000]) [1 .. 8])
      rows = listArray (1, n) [row (seed + i) | i <- [1 .. n]] :: Array Int (UArray Int Int)
      scan start = foldl' (\a i -> a * 31 + rows ! i ! (a `mod` 32768)) start [1 .. n]
  print (iterate scan 1 !! passes)
