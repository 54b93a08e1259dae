-- A spark returns a long list with two constructors, whose elements stay on its node.
{-# LANGUAGE BangPatterns #-}
import Control.Parallel
import Data.Array.Unboxed
import Data.Bits
import Data.List (foldl')
import Debug.Trace
import System.Environment
spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)
data Log = Score Int Log | Named String Int Log | End
size :: Log -> Int
size = go 0 where { go !n (Score _ r) = go (n + 1) r; go n (Named _ _ r) = go (n + 1) r; go n End = n }
total :: Log -> Int
total = go 0 where { go !n (Score s r) = go (n + s) r; go n (Named _ s r) = go (n + s) r; go n End = n }
scores :: Int -> Int -> Log
scores every n =
  let !table = listArray (0, 999) (map (spin 10) [n ..]) :: Array Int Int
      xs = foldr (\i -> (if i `mod` every == 0 then Named "x" else Score) (spin 2000 (table ! (i `mod` 1000) + i))) End [1 .. n]
   in foldl' (flip seq) () (elems table) `pseq` size xs `pseq` xs
main :: IO ()
main = do
  [every, n] <- map read <$> getArgs
  let xs = scores every n
  xs `par` print (spin 100000000 1)
  print (size xs)
  traceM "counted"
  print (spin 400000000 2)
  print (total xs)
