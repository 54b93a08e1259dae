-- Sparks look up keys in one evaluated map, which nothing changes.
import Control.DeepSeq
import Control.Parallel.Strategies
import Data.List (foldl')
import qualified Data.Map as M
import System.Environment

row :: Int -> [Int]
row i = take 20 (iterate (\x -> x * 6364136223846793005 + 1442695040888963407) i)

main :: IO ()
main = do
  [n, probes] <- map read <$> getArgs
  table <- return $! force (M.fromList [(i, row i) | i <- [0 .. n - 1]])
  let probe k = foldl' (\a q -> a + sum (table M.! ((q * 7919 + k * 104729) `mod` n))) 0 [1 .. probes]
  print (sum (parMap rseq probe [1 .. 32]))
  print (M.size table)
