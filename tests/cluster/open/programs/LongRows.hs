-- N unboxed rows of KB kilobytes, read PASSES times: in a list for mode 0, or else in a lazy array. Arguments: MODE N KB PASSES.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List
import System.Environment
row :: Int -> Int -> UArray Int Int
row kb i = listArray (0, kb * 128 - 1) (iterate (\x -> x * 6364136223846793005 + 1) i)
main :: IO ()
main = do
  [mode, n, kb, passes] <- map read <$> getArgs
  let z = sum (parMap rseq (\i -> foldl' (\a b -> a * 31 + b) i [1 .. 1000000]) [1 .. 8])
      rows = [row kb (z + i) | i <- [1 .. n]]
      table = listArray (1, n) rows :: Array Int (UArray Int Int)
      look a r = a * 31 + r ! (a `mod` (kb * 128))
      pass k | mode == (0 :: Int) = foldl' look k rows
             | otherwise = foldl' (\a i -> look a (table ! i)) k [1 .. n]
  print (iterate pass 1 !! passes)
