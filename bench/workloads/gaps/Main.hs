-- Aligns two sequences with gaps of any length, in a lazy table that sparks fill a diagonal of blocks at a time.
-- A cell looks back over REACH cells of its row and of its column. Arguments: LENGTH BLOCK REACH.
import Control.Parallel.Strategies
import Data.Array
import System.Environment (getArgs)

letters :: Int -> Int -> Array Int Int
letters n seed = listArray (1, n) [x `div` 65536 `mod` 4 | x <- tail (iterate next seed)]
  where next x = (x * 1103515245 + 12345) `mod` 2147483648

main :: IO ()
main = do
  [n, block, reach] <- map read <$> getArgs
  let (a, b) = (letters n 1, letters n 2)
      table = listArray ((0, 0), (n, n)) (map score (range ((0, 0), (n, n)))) :: Array (Int, Int) Int
      gap k = 3 + round (4 * log (fromIntegral k :: Double))
      score (0, j) = -j
      score (i, 0) = -i
      score (i, j) = maximum $ table ! (i - 1, j - 1) + (if a ! i == b ! j then 5 else -3)
        : [table ! (i - k, j) - gap k | k <- [1 .. min i reach]] ++ [table ! (i, j - k) - gap k | k <- [1 .. min j reach]]
      blocks = (n + block - 1) `div` block
      within p = [p * block + 1 .. min n (p * block + block)]
      fill (p, q) = sum [table ! (i, j) | i <- within p, j <- within q]
      diagonal d = sum (parMap rseq fill [(p, d - p) | p <- [max 0 (d - blocks + 1) .. min d (blocks - 1)]])
  print (sum (map diagonal [0 .. 2 * blocks - 2]), table ! (n, n))
