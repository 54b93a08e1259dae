{-# LANGUAGE BangPatterns #-}
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import System.Environment (getArgs)

churn :: Int -> Int -> Int
churn 0 !a = a
churn n !a = churn (n - 1) ((a * 6364136223846793005 + n) `xor` (a `shiftR` 29))

-- A lazy table whose cells (30 microseconds each) read three earlier cells; every cell is sparked. Arguments: CELLS.
main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let memo = listArray (0, n) (map cell [0 .. n]) :: Array Int Int
      cell i | i < 2 = i
             | otherwise = churn 20000 (memo ! (i `div` 2) + memo ! (i `div` 3) + memo ! (i * 7 `div` 8))
  print (sum (parMap rseq (memo !) [n, n - 1 .. 0]))
