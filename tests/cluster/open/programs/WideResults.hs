-- Arguments: COUNT SIZE WAIT OWN. Each spark returns a table, which `main` reads only after it has dropped its own.
import Control.Parallel
import Data.Array.Unboxed
import System.Environment

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647

table :: Int -> Int -> UArray Int Int
{-# NOINLINE table #-}
table size k = listArray (1, size) [k ..]

main = do
  [count, size, wait, own] <- map read <$> getArgs
  let tables = map (table size) [1 .. count]
  foldr par (print (slow wait 1)) tables
  let large = table own 0
  print (large ! own)
  print (slow (wait `div` 10) (large ! 1) + large ! (own - 1))
  print (sum (map (! size) tables))
