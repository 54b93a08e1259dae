-- A spark fills a table of so many MB, and gives a lazy list of so many look-ups, which `main` then reads.
import Control.Parallel
import Data.Array.Unboxed
import Data.List (foldl')
import System.Environment

step :: Int -> Int -> Int
step a b = (a * 31 + b) `mod` 1000003

lookUps :: Int -> Int -> [Int]
{-# NOINLINE lookUps #-}
lookUps size count = table `seq` from 1
  where
    table = listArray (1, size) (map (step 7) [1 ..]) :: UArray Int Int
    from k | k > count = []
           | otherwise = let x = table ! (1 + k * 7919 `mod` size) in x `seq` x : from (k + 1)

main :: IO ()
main = do
  [megabytes, count] <- map read <$> getArgs
  let found = lookUps (megabytes * 125000) count
      meanwhile = foldl' step count [1 .. 100000000]
  print (found `par` meanwhile `pseq` foldl' step meanwhile found)
