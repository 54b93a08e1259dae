-- 1||sum wT by a dynamic program over subsets: one lazy shared table. Arguments: JOBS SEED.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import System.Environment
import Sched.Instance

best :: Int -> Int -> Int
best n seed = foldr seq (tbl ! full) [ sum (map (tbl !) l `using` parListChunk 2000 rseq) | l <- elems layers ]
  where js = listArray (0,n-1) (jobs n seed)
        full = bit n - 1 :: Int
        layers = accumArray (flip (:)) [] (0,n) [ (popCount s, s) | s <- [0..full] ]
        tbl = listArray (0,full) (map f [0..full])
        f 0 = 0
        f s = let is = filter (testBit s) [0..n-1]; t = sum [ len (js ! i) | i <- is ]
              in minimum [ tbl ! clearBit s i + penalty (js ! i) t | i <- is ]

main :: IO ()
main = do
  [n, seed] <- map read <$> getArgs
  putStrLn ("n=" ++ show n ++ " seed=" ++ show seed ++ " tardiness=" ++ show (best n seed))
