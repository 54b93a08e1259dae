-- The sparks of `main` choose counters from a large table, and as many others give numbers. Arguments: COUNTERS
-- SPARKS STEPS.
import Control.Monad
import Control.Monad.ST
import Control.Parallel.Strategies
import qualified Data.Map as Map
import Data.STRef
import System.Environment

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647

tally :: Int -> Int -> Int -> [Int]
tally counters sparks steps = runST $ do
  refs <- replicateM counters (newSTRef 0)
  let table = Map.fromList (zip [0 ..] refs)
      choose i = let k = slow steps i `mod` counters in if odd i then Left $! k else Right $! table Map.! k
      chosen = parMap rseq choose [1 .. sparks]
  table `seq` length chosen `seq`
    forM_ (zip [1 ..] chosen) (\(i, choice) -> modifySTRef' (either (table Map.!) id choice) (+ i))
  mapM readSTRef refs

main :: IO ()
main = do
  [counters, sparks, steps] <- map read <$> getArgs
  print [(counter, n) | (counter, n) <- zip [0 :: Int ..] (tally counters sparks steps), n /= 0]
