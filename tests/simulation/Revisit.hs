-- A few sparks, and then `main` makes ROWS rows of 8 kB, and reads PROBES of them in no order.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (foldl')
import qualified Data.Map.Strict as M
import System.Environment

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [rows, probes] <- map read <$> getArgs
  let seed = sum (parMap rseq (spin 50000) [1 .. 16])
      row i = listArray (0, 999) [seed + i ..] :: UArray Int Int
      table = foldl' (\m i -> M.insert i (row i) m) M.empty [0 .. rows - 1]
  print seed
  print (foldl' (\a q -> (a * 31 + table M.! ((a + q) `mod` rows) ! 7) `mod` 1000003) 0 [1 .. probes])
