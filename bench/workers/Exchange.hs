-- Exchange SHARDS LENGTH ROUNDS WORK: in each round, every shard makes an unboxed array for every shard, and reads its
-- own. Each of those sparks also takes WORK steps of about a nanosecond.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Array.ST
import qualified Data.Array.Unboxed as U
import Data.List (foldl')
import System.Environment

whole :: [a] -> [a]
whole xs = foldr seq () xs `pseq` xs

spin :: Int -> Int -> Int
spin steps seed = foldl' (\a x -> a * 6364136223846793005 + x) seed [1 .. steps] `mod` 1000003

main :: IO ()
main = do
  [shards, len, rounds, work] <- map read <$> getArgs
  let outbox seed = listArray (0, shards - 1) $! whole [runSTUArray (newArray (0, len) (seed + j)) | j <- [1 .. shards]]
      gather boxes j = sum [mail U.! k | box <- boxes, let mail = box ! j, k <- [0, 8 .. len]] `mod` 1000003
      step seeds = let boxes = whole (parMap rseq (outbox . spin work) seeds)
                   in boxes `pseq` whole (parMap rseq (spin work . gather boxes) [0 .. shards - 1])
  print (sum (iterate step [1 .. shards] !! rounds) :: Int)
