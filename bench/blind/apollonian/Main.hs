{-# LANGUAGE BangPatterns #-}
-- Walks the integral Apollonian gasket (-1, 2, 2, 3) up to a curvature, and counts its circles, those of prime
-- curvature, and Sarnak's "kissing primes": pairs of them that touch. The tree of Descartes quadruples is very
-- skewed: curvatures grow exponentially along most branches, but only quadratically into each cusp.
-- Argument: the greatest curvature (below 3,000,000,000).
module Main (main) where

import Control.Parallel (par, pseq)
import Data.Bits (countTrailingZeros, shiftR)
import System.Environment (getArgs)

data Circle = Circle {curvature :: !Int, prime :: !Bool}

-- Circles, primes, kissing primes, and the deepest generation.
data Census = Census !Int !Int !Int !Int

instance Semigroup Census where
  Census a b c d <> Census e f g h = Census (a + e) (b + f) (c + g) (max d h)

instance Monoid Census where
  mempty = Census 0 0 0 0

powerMod :: Int -> Int -> Int -> Int
powerMod m = go 1
  where
    go !acc !b e
      | e == 0 = acc
      | otherwise = go (if odd e then acc * b `rem` m else acc) (b * b `rem` m) (e `shiftR` 1)

-- Miller and Rabin's test, with bases that make it exact in this range.
isPrime :: Int -> Bool
isPrime n
  | n < 62 = n > 1 && all (\d -> n `rem` d /= 0) [2 .. n - 1]
  | otherwise = all (\p -> n `rem` p /= 0) [2, 3, 5, 7, 11, 13] && all passes [2, 7, 61]
  where
    twos = countTrailingZeros (n - 1)
    passes a =
      let x = powerMod n a ((n - 1) `shiftR` twos)
       in x == 1 || (n - 1) `elem` take twos (iterate (\y -> y * y `rem` n) x)

circle :: Int -> Circle
circle k = Circle k (isPrime k)

-- The circles in the gap between three that touch, on the side away from a fourth.
gap :: Int -> Int -> Circle -> Circle -> Circle -> Circle -> Census
gap limit !generation a b c away
  | k > limit = mempty
  | k < limit `div` 4000 = x `par` y `par` (z `pseq` whole)
  | otherwise = whole
  where
    k = 2 * (curvature a + curvature b + curvature c) - curvature away
    new = circle k
    here
      | prime new = Census 1 1 (length (filter prime [a, b, c])) generation
      | otherwise = Census 1 0 0 generation
    x = gap limit (generation + 1) a b new c
    y = gap limit (generation + 1) a c new b
    z = gap limit (generation + 1) b c new a
    whole = here <> z <> y <> x

main :: IO ()
main = do
  [limit] <- map read <$> getArgs
  let start a b c d = gap limit 1 (circle a) (circle b) (circle c) (circle d)
      gaps = [start (-1) 2 2 3, start (-1) 2 3 2, start 2 2 3 (-1)]
      -- The two gaps between -1, 2 and 3 are mirror images.
      Census circles primes kissing deepest = foldr par (mconcat (Census 4 3 3 0 : gaps !! 1 : gaps)) gaps
  putStrLn ("circles: " ++ show circles)
  putStrLn ("prime curvatures: " ++ show primes)
  putStrLn ("kissing primes: " ++ show kissing)
  putStrLn ("generations: " ++ show deepest)
