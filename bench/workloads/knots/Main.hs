-- The longest chain of divisors below each number, weighted, in a lazy Map that refers to itself.
-- Arguments: NUMBERS CHUNK.
import Control.Parallel.Strategies
import qualified Data.Map as Map
import System.Environment (getArgs)

divisors :: Int -> [Int]
divisors n = [e | d <- takeWhile (\d -> d * d <= n) [2 ..], n `rem` d == 0, e <- [d, n `quot` d]]

main :: IO ()
main = do
  [n, chunk] <- map read <$> getArgs
  let best = Map.fromDistinctAscList [(k, chain k) | k <- [1 .. n]]
      chain k = weight k + maximum (0 : map (best Map.!) (divisors k))
      weight k = length [() | j <- [1 .. 600], gcd j k == 1] :: Int
  print (sum (map (best Map.!) [n, n - 1 .. 1] `using` parListChunk chunk rseq))
