-- Endless rounds, in each of which 32 sparks make a new shard from an old one and its neighbour.
import Control.Parallel.Strategies
import Data.List (foldl')
import qualified Data.Vector.Unboxed as U

next :: U.Vector Int -> U.Vector Int -> U.Vector Int
next own other = k `seq` U.map (+ k) own
  where k = foldl' (\h n -> h * 6364136223846793005 + n) (U.last other) [1 .. 50000]

rounds :: [U.Vector Int] -> IO ()
rounds shards = foldr seq () new `seq` rounds new
  where new = parMap rseq (uncurry next) (zip shards (tail (cycle shards)))

main :: IO ()
main = rounds [U.enumFromN i 2000 | i <- [1 .. 32]]
