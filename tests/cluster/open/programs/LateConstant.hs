-- Padding, which the test writes, makes the code slow to fetch.
import Control.Parallel
import Control.Parallel.Strategies
import Control.Monad
import Data.List
import Padding (text)
import System.Environment
spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]
{-# NOINLINE table #-}
table :: Int
table = spin 3000000 7
-- It makes a spark of its own, and then needs a top-level constant.
late :: Int -> Int
late i = let x = spin 3000000 i; y = spin 100000 (i + 1) in y `par` x `pseq` y `pseq` x + y + table
main = do
  [rounds] <- map read <$> getArgs
  when (rounds < 0) (putStrLn text)
  forM_ [1 .. rounds] (\r -> print (sum (parMap rseq (\i -> spin 100000 (i + r)) [1 .. 100])))
  print (sum (parMap rseq late [1 .. 200]))
