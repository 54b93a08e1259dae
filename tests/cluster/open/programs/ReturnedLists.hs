-- Sparks return plain lists whose elements stay on the thief's node. The elements are read after "counted".
{-# LANGUAGE BangPatterns #-}
import Control.Parallel
import Data.Array
import Data.List (foldl')
import Debug.Trace
import System.Environment
spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin n s = foldl' (\a i -> (a * 31 + i) `rem` 1000003) s [1 .. n]
scores :: Int -> Int -> [Int]
scores n j =
  let !table = listArray (0, 999) (map (spin 10) [j ..]) :: Array Int Int
      xs = [spin 2000 (table ! (i `mod` 1000) + i) | i <- [1 .. n]]
   in spin 10000000 j `pseq` sum (elems table) `pseq` length xs `pseq` xs
main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let lists = map (scores n) [1 .. 4]
  foldr par () lists `pseq` print (spin 50000000 1)
  print (map length lists)
  traceM "counted"
  print (spin 100000000 2)
  print (map sum lists)
