-- In each of ROUNDS, sparks make arrays that stay with their borrowers, and further sparks make a number of each.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

data Slab = Slab !Int !(UArray Int Int)

spin :: Int -> Int
spin s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. 3000]

slab :: Int -> Slab
slab s = Slab s (listArray (0, 1999) [spin s ..])

digest :: Slab -> Int
digest (Slab s numbers) = spin (numbers ! (s `mod` 2000))

next :: Int -> Int
next seed = sum [s | Slab s _ <- slabs] `pseq` sum (parMap rseq digest slabs)
  where
    slabs = parMap rseq slab [seed + 1 .. seed + 16]

main :: IO ()
main = do
  [rounds] <- map read <$> getArgs
  print (foldl' (\seed _ -> next seed) 0 [1 .. rounds :: Int])
