-- Sums the first 30,000 lines, searches, and sums the rest. A loser reads a shared lazy list without end.
import Control.Parallel.Search (minimise)

from :: Int -> [Int]
{-# NOINLINE from #-}
from = iterate (+ 2)

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647

main :: IO ()
main = do
  (front, back) <- splitAt 30000 . map read . lines <$> getContents
  let total = sum front :: Int
      evens = from (2 * total)
      solution :: Int -> Bool
      solution 0 = False
      solution 1 = slow 100000000 total >= 0 && (2 * total + 200) `elem` evens
      solution k = (k - 1) `elem` evens
  print total
  print (minimise id solution (\k -> if k == 0 then [2, 1] else []) 0)
  print (sum back)
