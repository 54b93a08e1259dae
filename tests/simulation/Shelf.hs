-- A few sparks, and then `main` reads an array of COUNT unboxed rows of 256 KB, PASSES times.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [count, passes] <- map read <$> getArgs
  let seed = sum (parMap rseq (spin 50000) [1 .. 16])
      shelf = listArray (0, count - 1) [listArray (0, 32767) [seed + i ..] | i <- [1 ..]] :: Array Int (UArray Int Int)
  print seed
  print (foldl' (\a q -> (a * 31 + shelf ! (q `mod` count) ! (a `mod` 32768)) `mod` 1000003) 0 [1 .. count * passes])
