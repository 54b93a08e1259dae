{-# LANGUAGE NoImplicitPrelude #-}

-- | The polynomial whose greatest error over an interval is least, by Remez's exchanges. It is too slow for any use but
-- a table. A polynomial is a list of coefficients, from the constant up.
module Lazuli.Minimax (minimax) where

import Lazuli.Base
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Trigonometric
import Lazuli.Wide

-- | Given a degree, a polynomial by which the error is divided, a short interval about zero, and a Taylor series.
-- The terms up to that degree need no fitting, so the rest, which is tiny, is fitted in Doubles.
minimax :: Int -> [Double] -> Double -> Double -> [Wide] -> [Wide]
{-# NOINLINE minimax #-}
minimax degree scale low high series = zipWith (+) series (map wide (levelled (exchange (exchange start))))
  where
    rest = replicate (degree + 1) 0 ++ map rounded (take 14 (drop (degree + 1) series))
    start = take (degree + 2) (map extremum (iterate (+ 1) 0))
    extremum k = (low + high) / 2 - (high - low) / 2 * cosDouble (3.141592653589793 * k / fromIntegral (degree + 1))

    -- Its errors at the points are equally large, and alternate in sign.
    levelled points =
      let exact = through points (map (valueOf rest) points)
          wave = through points (zipWith (*) (iterate negate 1) (map (valueOf scale) points))
          level = last exact / last wave
       in init (zipWith (\a b -> a - level * b) exact wave)

    -- Takes each inner point a step of Newton's towards the nearest peak of the error.
    exchange points =
      let miss = map negate (levelled points) ++ drop (degree + 1) rest
          slope = derivative miss
          bend = derivative slope
          tilt z = valueOf miss z * valueOf (derivative scale) z / valueOf scale z
       in low : map (\z -> z - (valueOf slope z - tilt z) / valueOf bend z) (init (tail points)) ++ [high]

valueOf :: [Double] -> Double -> Double
{-# NOINLINE valueOf #-}
valueOf [] _ = 0
valueOf (c : higher) z = c + z * valueOf higher z

derivative :: [Double] -> [Double]
{-# NOINLINE derivative #-}
derivative p = zipWith (*) (iterate (+ 1) 1) (tail p)

-- | The polynomial that has these values at these points.
through :: [Double] -> [Double] -> [Double]
{-# NOINLINE through #-}
through (z : points) (y : values) = zipWith (\a b -> a - z * b) (y : quotient) (quotient ++ [0])
  where
    quotient = through points (zipWith (\z' y' -> (y' - y) / (z' - z)) points values)
through _ _ = []
