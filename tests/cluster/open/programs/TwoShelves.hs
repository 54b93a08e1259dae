-- Two arrays of unboxed rows of 32 KiB, of the given sizes in MiB. The stack holds the first while the second is made.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

row :: Int -> UArray Int Int
row seed = listArray (0, 4095) (iterate (\x -> x * 6364136223846793005 + 1) seed)

main :: IO ()
main = do
  [firstMiB, secondMiB, passes] <- map read <$> getArgs
  let seed = sum (parMap rseq (\i -> foldl' (\a b -> a * 31 + b) i [1 .. 1000000]) [1 .. 8])
      shelf n = listArray (1, n) [row (seed + i) | i <- [1 .. n]] :: Array Int (UArray Int Int)
      first = shelf (firstMiB * 32)
      second = shelf (secondMiB * 32)
      scan rows start = foldl' (\a i -> a * 31 + rows ! i ! (a `mod` 4096)) start (indices rows)
  print (iterate (scan second . scan first) 1 !! passes)
