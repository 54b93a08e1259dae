-- A spark spins for TURNS, uses an array of WORDS, and leaves a small one with its borrower. Then `main` makes a large
-- array too, and keeps it while it spins and at last reads the small one. Only a repair needs both large ones at once.
import Control.Parallel
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

data Slab = Slab !Int !(UArray Int Int)

numbers :: Int -> Int -> UArray Int Int
numbers count first = listArray (0, count - 1) [first ..]

walk :: UArray Int Int -> Int -> Int -> Int
walk a turns s = foldl' (\s x -> (s * 31 + x + a ! (s `mod` rangeSize (bounds a))) `mod` 1000003) s [1 .. turns]

{-# NOINLINE slab #-}
slab :: Int -> Int -> Slab
slab count turns = Slab s (numbers 20000 s)
  where
    s = walk (numbers count (walk (numbers 10 count) turns 1)) 1 1

main :: IO ()
main = do
  [count, turns] <- map read <$> getArgs
  let lent = slab count turns
  case lent `par` walk (numbers 10 count) 100000 1 `pseq` lent of
    Slab s small -> do
      let large = numbers count s
      print (walk large 1 (walk small 1 (walk large 2000000 s)))
