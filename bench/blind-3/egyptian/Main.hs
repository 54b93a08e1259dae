-- In how many ways is a fraction the sum of k different unit fractions? Nearly all of the ways lie under the few
-- choices that leave a tiny remainder, so the tree is very uneven.
--
-- Arguments: k, then a numerator and a denominator for each fraction.
import Control.Parallel
import System.Environment (getArgs)

factorise :: Int -> [(Int, Int)]
factorise = go 2
  where
    go _ 1 = []
    go d n
      | d * d > n = [(n, 1)]
      | n `rem` d == 0 = strip d 0 n
      | otherwise = go (if d == 2 then 3 else d + 2) n
    strip d e n
      | n `rem` d == 0 = strip d (e + 1) (n `quot` d)
      | otherwise = (d, e) : go d n

-- p/q = 1/x + 1/y exactly when (px - q)(py - q) = q^2.
lastTwo :: Int -> Int -> Int -> Int
lastTwo p q least = go 1 (factorise q)
  where
    go d [] = fromEnum ((d + q) `rem` p == 0 && d + q >= p * least)
    go d ((prime, e) : rest) = sum [go d' rest | d' <- takeWhile (< q) (take (2 * e + 1) (iterate (* prime) d))]

-- The ways to write p/q, in lowest terms, with k denominators of at least `least`.
ways :: Int -> Int -> Int -> Int -> Int
ways 2 p q least = lastTwo p q least
ways k p q least = between (max least (q `quot` p + 1)) (k * q `quot` p)
  where
    grain = if k == 3 then 200 else 1
    between low high
      | high - low < grain = sum (map choose [low .. high])
      | otherwise = right `par` (left `pseq` left + right)
      where
        middle = (low + high) `quot` 2
        left = between low middle
        right = between (middle + 1) high
    choose x = let n = p * x - q; d = q * x; g = gcd n d in ways (k - 1) (n `quot` g) (d `quot` g) (x + 1)

main :: IO ()
main = do
  k : fractions <- map read <$> getArgs
  let report (p : q : rest) = putStrLn (show p ++ "/" ++ show q ++ ": " ++ show (ways k p q 1) ++ " ways") >> report rest
      report _ = return ()
  report fractions
