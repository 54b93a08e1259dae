-- Counts Williamson quadruples: four symmetric sequences of signs, of odd length n, whose periodic autocorrelations
-- cancel. Each gives a Hadamard matrix of order 4n. The row sums write 4n as a sum of four squares. For each way of doing
-- so, the pairs (A, B) that pass the spectral test are tabled, and the pairs (C, D) look for their complements.
--
-- Arguments: the lengths.
module Main (main) where

import Control.Monad (forM_, replicateM)
import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Int (Int8)
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import Data.Maybe (catMaybes)
import System.Environment (getArgs)
import Text.Printf (printf)

data Row = Row
  { signs :: !(UArray Int Int8)
  , correlation :: !(UArray Int Int)
  , spectrum :: !(UArray Int Double)
  , fingerprint :: !Int -- ^ linear in the correlation
  }

rowSum :: Row -> Int
rowSum = abs . sum . map fromIntegral . elems . signs

-- | The sequence that starts with 1 and this half, unless its power is too great at some frequency.
row :: Int -> [Int] -> Maybe Row
row n half
  | any (> limit n) powers = Nothing
  | otherwise = Just $! Row (amap fromIntegral xs) (listArray (1, h) shifts) (listArray (1, h) powers) (foldl' (\a c -> a * 1000003 + c) 0 shifts)
  where
    h = n `div` 2
    xs = listArray (0, n - 1) (1 : half ++ reverse half) :: UArray Int Int
    shifts = [sum [xs ! i * xs ! ((i + s) `mod` n) | i <- [0 .. n - 1]] | s <- [1 .. h]]
    powers = [(1 + 2 * sum [fromIntegral x * cos (angle (j * k)) | (j, x) <- zip [1 ..] half]) ^ (2 :: Int) | k <- [1 .. h]]
    angle j = 2 * pi * fromIntegral j / fromIntegral n

limit :: Int -> Double
limit n = 4 * fromIntegral n + 1e-6

compatible :: Int -> Row -> Row -> Bool
compatible n a b = and [spectrum a ! k + spectrum b ! k <= limit n | k <- [1 .. n `div` 2]]

-- | Whether no multiplier of the indices gives a smaller sequence. Multipliers map quadruples to quadruples.
canonical :: Int -> Row -> Bool
canonical n a = and [elems (signs a) <= [signs a ! (i * m `mod` n) | i <- [0 .. n - 1]] | m <- [2 .. n `div` 2], gcd m n == 1]

pairTable :: Int -> [Row] -> [Row] -> IntMap [(Row, Row)]
pairTable n as bs
  | length as <= 4 = IntMap.fromListWith (++) [(fingerprint a + fingerprint b, [(a, b)]) | a <- as, b <- bs, compatible n a b]
  | otherwise = right `par` left `pseq` IntMap.unionWith (++) left right
  where
    (front, back) = splitAt (length as `div` 2) as
    left = pairTable n front bs
    right = pairTable n back bs

completions :: Int -> IntMap [(Row, Row)] -> [Row] -> Row -> Int
completions n table ds c = length
  [ ()
  | d <- ds
  , compatible n c d
  , (a, b) <- IntMap.findWithDefault [] (negate (fingerprint c + fingerprint d)) table
  , and [sum [correlation r ! s | r <- [a, b, c, d]] == 0 | s <- [1 .. n `div` 2]]
  ]

main :: IO ()
main = do
  lengths <- map read <$> getArgs
  forM_ lengths $ \n -> do
    let rows = catMaybes (map (row n) (replicateM (n `div` 2) [1, -1]) `using` parListChunk 500 rseq)
        bySum = IntMap.fromListWith (++) [(rowSum r, [r]) | r <- rows]
        summing s = IntMap.findWithDefault [] s bySum
        ways = [(a, b, c, d) | a <- [1, 3 .. n], b <- [1, 3 .. a], c <- [1, 3 .. b], d <- [1, 3 .. c], a * a + b * b + c * c + d * d == 4 * n]
    forM_ ways $ \(a, b, c, d) -> do
      let table = pairTable n (filter (canonical n) (summing d)) (summing c)
          found = table `pseq` sum (map (completions n table (summing b)) (summing a) `using` parListChunk 8 rseq)
      printf "length %d, sums %d %d %d %d: %d quadruples from %d correlations\n" n a b c d found (IntMap.size table)
