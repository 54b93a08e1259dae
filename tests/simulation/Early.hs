-- Arguments: TABLES STEPS CELLS. Sparks make tables that are read last, and one at a time. Before that, `main` waits for
-- STEPS, and reads a list of CELLS numbers twice.
import Control.Parallel
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

cells :: Int -> Int -> [Int]
cells n s = go n [] where go 0 xs = xs
                          go i xs = let x = i * s in x `seq` go (i - 1) (x : xs)

table :: Int -> UArray Int Int
{-# NOINLINE table #-}
table k = listArray (1, 8000) [spin 100000 k ..]

main :: IO ()
main = do
  [count, steps, n] <- map read <$> getArgs
  let tables = map table [1 .. count]
      xs = cells n (spin steps 1)
      first = foldl' (+) 0 xs
  foldr par (print (first `pseq` foldl' (\a x -> (a * 31 + x) `mod` 1000003) first xs)) tables
  print (sum (map (! 8000) tables))
