{-# LANGUAGE BangPatterns #-}
-- The best local alignment (Smith-Waterman) of a random DNA sequence and a
-- mutated copy. The matrix is a lazy array of blocks, sparked as a wavefront.
-- Arguments: blocks on a side, block size, seed.
import Data.Array
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

-- | The bottom row and right column, each led by its corner, and the best score.
data Block = Block { bottom :: ![Int], right :: ![Int], peak :: !Int }

-- | One row from the row above: the row, its last cell and the best so far.
row :: Int -> Int -> Int -> [Int] -> [Int] -> ([Int], Int, Int)
row !x left0 best0 = go [left0] left0 best0
  where
    go acc !left !best (y : ys) (diag : rest@(up : _)) =
      let !v = max (max 0 (diag + if x == y then 2 else -3)) (max up left - 4)
      in go (v : acc) v (max best v) ys rest
    go acc left best _ _ = let !r = reverse acc in (r, left, best)

block :: [Int] -> [Int] -> [Int] -> [Int] -> Block
block xs0 ys above lefts = go xs0 (tail lefts) above [last above] 0
  where
    go (x : xs) (l : ls) prev edge !best = case row x l best ys prev of
      (next, end, best') -> go xs ls next (end : edge) best'
    go _ _ prev edge best = Block prev (reverse edge) best

main :: IO ()
main = do
  [n, size, seed] <- map read <$> getArgs
  let base i = (rand seed i `shiftR` 9) .&. 3
      mutant i | rand (seed + 1) i `mod` 5 == 0 = base (-i)
               | otherwise = base (i + i `div` 97)
      cut f = listArray (1, n) [map f [k * size .. (k + 1) * size - 1] | k <- [0 ..]]
      (xs, ys) = (cut base, cut mutant)
      zeros = replicate (size + 1) 0
      box = ((1, 1), (n, n))
      grid = listArray box (map make (range box))
      make (i, j) = block (xs ! i) (ys ! j)
        (if i == 1 then zeros else bottom (grid ! (i - 1, j)))
        (if j == 1 then zeros else right (grid ! (i, j - 1)))
      wave d = parMap rseq peak [grid ! (i, d - i) | i <- [max 1 (d - n) .. min n (d - 1)]]
      peaks = concatMap wave [2 .. 2 * n]
  putStrLn ("best score " ++ show (maximum peaks))
  putStrLn ("checksum " ++ show (sum peaks))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
