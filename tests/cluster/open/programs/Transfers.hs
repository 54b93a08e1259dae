-- Data of so many elements, of which little or all is read on another node:
--   array   sparks read three elements each of an array that `main` has built
--   snoc    `main` reads a spark's lazy list, whose tail is its first field
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

data Snoc = Start | Snoc Snoc Int

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin n s = foldl' (\a x -> a * 6364136223846793005 + x) s [1 .. n]

down :: Int -> Snoc
{-# NOINLINE down #-}
down 0 = Start
down n = Snoc (down (n - 1)) (spin 20 n)

total :: Int -> Snoc -> Int
total s Start = s
total s (Snoc rest x) = (total $! s + x) rest

main :: IO ()
main = do
  [mode, count] <- getArgs
  let n = read count
      table = listArray (0, n - 1) (map (spin 2) [1 ..]) :: UArray Int Int
      reader k = spin 30000000 (sum [table ! (spin 3 (k * j) `mod` n) | j <- [1 .. 3]])
      list = down n
      meanwhile = spin 200000000 n
  print $ if mode == "array" then table `pseq` sum (parMap rseq reader [1 .. 16])
          else list `par` meanwhile `pseq` total meanwhile list
