-- `main` makes COUNT arrays of 64 kB, goes through ROUNDS of sparks that need none of them, and then reads them all.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

spin :: Int -> Int
spin s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. 50000]

main :: IO ()
main = do
  [count, rounds] <- map read <$> getArgs
  let next seed = sum (parMap rseq spin [seed + 1 .. seed + 8])
      first = next count
      slab i = listArray (0, 8191) [first + i ..] :: UArray Int Int
      slabs = foldl' (\rest i -> let s = slab i in s `seq` s : rest) [] [1 .. count]
      seed = foldl' (\s _ -> next s) (length slabs) [1 .. rounds :: Int]
  print seed
  print (foldl' (\a s -> (a * 31 + s ! (a `mod` 8192)) `mod` 1000003) seed slabs)
