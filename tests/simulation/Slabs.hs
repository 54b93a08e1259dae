-- A few sparks, and then `main` makes COUNT pairs of unboxed arrays of KB kilobytes each, and reads them twice.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

data Slabs = Slabs !(UArray Int Int) !(UArray Int Int)

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [count, kb] <- map read <$> getArgs
  let seed = sum (parMap rseq (spin 50000) [1 .. 16])
      size = kb * 128
      slab i = listArray (0, size - 1) [seed + i ..]
      table = foldl' (\rest i -> let s = Slabs (slab i) (slab (-i)) in s `seq` s : rest) [] [1 .. count]
      pass start = foldl' (\a (Slabs x y) -> (a * 31 + x ! (a `mod` size) + y ! 7) `mod` 1000003) start table
  print seed
  print (pass (pass 0))
