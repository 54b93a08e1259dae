-- Padding, which the test writes, makes the code slow to fetch.
import Control.Parallel
import Control.Parallel.Strategies
import Control.Monad
import Data.List
import Padding (text)
import System.Environment
spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]
cells :: Int -> [Int]
cells n = go n [] where go 0 xs = xs
                        go i xs = let x = i `mod` 7 in x `seq` go (i - 1) (x : xs)
main = do
  [rounds, n] <- map read <$> getArgs
  when (rounds < 0) (putStrLn text)
  forM_ [1 .. rounds] (\r -> print (sum (parMap rseq (\i -> spin 200000 (i + r)) [1 .. 8])))
  let xs = cells n; first = foldl' (+) 0 xs
  print (first `pseq` foldl' (\a x -> (a * 31 + x) `mod` 1000003) first xs)
