{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Exponentials and powers of a Double. Each takes the nearest entry of a table, and corrects it by a short series.
module Lazuli.Exponential (expDouble, powDouble, powerBy, Power (..), powersOfTwo) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Float
import Lazuli.Logarithm
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Wide

-- | The first constant has 35 bits, so its product with a number of 18 bits is exact.
timesLog2 :: Double -> Wide
{-# INLINE timesLog2 #-}
timesLog2 k = Wide (k * 0.6931471805437468) (k * 1.619851018665656e-11)

-- | t and d, which stand for t * (1 + d).
data Power = Power !Double !Double

-- | 2^(j / 128).
powersOfTwo :: Items Power
{-# NOINLINE powersOfTwo #-}
powersOfTwo = tabulate 128 (\j -> case series (0 + timesLog2 (j / 128)) 1 of Wide t t' -> Power t (t' / t))
  where
    series x n = if n > 8 then wide (rough (rounded x) n) else 1 + x * series x (n + 1) / wide n
    rough x n = if n > 21 then 1 else 1 + x * rough x (n + 1) / n

-- | e to the sum of a number and a much smaller one. The steps and the coefficients are those of the GNU C library,
-- so that the last bit is GHC's.
expWide :: Wide -> Double
{-# INLINE expWide #-}
expWide (Wide x x')
  | abs x < 750 = case indexItem powersOfTwo (andInt n 127) of
      Box (Power t d) ->
        let low = fmaDouble z (fmaDouble r 0.16666666666665886 0.49999999999996786) (d + r)
            f = fmaDouble (z * z) (fmaDouble r 8.333335853059549e-3 4.16666808410674e-2) low
         in if x > -512 then scaleDouble (shiftRight n 7) (fmaDouble t f t) else tinyPower (shiftRight n 7) t f
  | x < 0 = 0
  | otherwise = x * infinity
  where
    !steps = fmaDouble x (128 * 1.4426950408889634) 6755399441055744 - 6755399441055744
    !n = doubleToInt steps
    !r = fmaDouble steps (-1.2864023111638346e-14) (fmaDouble steps (-5.415212348111709e-3) x) + x'
    !z = r * r

-- | 2^k t (1 + f), which may be subnormal. Adding one leaves just the bits that a subnormal has.
tinyPower :: Int -> Double -> Double -> Double
{-# NOINLINE tinyPower #-}
tinyPower k t f = case orderedSum scaled (scaled * f) of
  Wide y y'
    | y < 1, Wide s s' <- orderedSum 1 y -> scaleDouble (-1022) ((s + (s' + y')) - 1)
    | otherwise -> scaleDouble (-1022) y
  where
    scaled = scaleDouble (k + 1022) t

expDouble :: Double -> Double
expDouble x = expWide (wide x)

powDouble :: Double -> Double -> Double
powDouble x y = powerBy ordinary x y
  where
    ordinary base times = case preciseLog base of
      Wide l l' -> case exactProduct times l of Wide e e' -> expWide (Wide e (fmaDouble times l' e'))

-- | A power, given those of a finite positive number other than one.
powerBy :: (Double -> Double -> Double) -> Double -> Double -> Double
{-# INLINE powerBy #-}
powerBy ordinary x y
  | y == 0 || x == 1 = 1
  | x /= x || y /= y = x + y
  | otherwise = signed $! positive (abs x)
  where
    positive base
      | base == 1 = 1
      | base == 0 || base == infinity || abs y > 1e20 = if (base > 1) == (y > 0) then infinity else 0
      | otherwise = ordinary base y
    whole = doubleToInt y
    signed magnitude
      | doubleToBits x >= 0 || abs y >= 9007199254740992 = magnitude
      | intToDouble whole == y = if odd whole then negate magnitude else magnitude
      | x == 0 || not (isFinite x) = magnitude
      | otherwise = notANumber
