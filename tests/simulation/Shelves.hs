-- Each of COUNT sparks makes a list of 16 unboxed arrays of KB kilobytes. Then ROUNDS of sparks read them.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

data Shelf = Shelf !Int [UArray Int Int]

main :: IO ()
main = do
  [count, kb, rounds] <- map read <$> getArgs
  let size = kb * 128
      shelf i = let slabs = [listArray (0, size - 1) [i * j ..] | j <- [1 .. 16]] in Shelf (sum (map (! 1) slabs)) slabs
      shelves = parMap rseq shelf [1 .. count]
      scan start slab = foldl' (\a _ -> (a * 31 + slab ! (a `mod` size)) `mod` 1000003) start [1 .. size]
      pass start = sum (parMap rseq (\(Shelf n slabs) -> foldl' scan (start + n) slabs) shelves)
  print (foldl' (\start _ -> pass start) 0 [1 .. rounds])
