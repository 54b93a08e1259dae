-- Exchange SHARDS LENGTH ROUNDS: in each round, every shard makes an unboxed array for every shard, and reads its own.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Array.ST
import qualified Data.Array.Unboxed as U
import System.Environment

whole :: [a] -> [a]
whole xs = foldr seq () xs `pseq` xs

main :: IO ()
main = do
  [shards, len, rounds] <- map read <$> getArgs
  let outbox seed = listArray (0, shards - 1) $! whole [runSTUArray (newArray (0, len) (seed + j)) | j <- [1 .. shards]]
      gather boxes j = sum [mail U.! k | box <- boxes, let mail = box ! j, k <- [0, 8 .. len]] `mod` 1000003
      step seeds = let boxes = whole (parMap rseq outbox seeds)
                   in boxes `pseq` whole (parMap rseq (gather boxes) [0 .. shards - 1])
  print (sum (iterate step [1 .. shards] !! rounds) :: Int)
