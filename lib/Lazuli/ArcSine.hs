{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The arcsine and arccosine of a Double: by a series near zero, by a square root near one, and between them by a
-- polynomial for each 256th.
module Lazuli.ArcSine (asinDouble, acosDouble) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.List
import Lazuli.Minimax
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Trigonometric
import Lazuli.Wide

asinDouble, acosDouble :: Double -> Double
asinDouble = oddFunction positive
  where
    !(Wide right right') = halfPi
    positive x
      | x < 0.125 = fmaDouble (series (x * x)) (x * x * x) x
      | x < 0.96875 = rounded (fromTable x)
      | x < 1 = halfChord x (\root -> (root + 16777216) - 16777216) $ \y y' excess ->
          (right - 2 * y) + fmaDouble (-2 * (y + y')) excess (right' - 2 * y')
      | otherwise = if x == 1 then right else notANumber
acosDouble x
  | abs x < 0.125 =
      let r = right - x in r + fmaDouble (negate (series (x * x))) (x * x * x) (((right - r) - x) + right')
  | abs x < 0.96875 = case fromTable (abs x) of
      Wide a a' -> if x > 0 then (right - a) + (right' - a') else (right + a) + (right' + a')
  | abs x < 1 = halfChord (abs x) (\root -> let big = 134217728 * root in (big + root) - big) $ \y y' excess ->
      let more = (y + y') * excess in 2 * if x > 0 then y + (y' + more) else (right - y) + ((right' - y') - more)
  | x == 1 = 0
  | otherwise = if x == negate 1 then 2 * right else notANumber
  where
    !(Wide right right') = halfPi

-- | (asin x - x) / x^3, given the square of an x that is at most 1 / 8.
series :: Double -> Double
series z = term 0.1666666666666641 $ term 0.07500000000261227 $ term 0.044642856142105974 $
  term 0.03038212685821193 $ term 0.022355121102652562 0.018138290340456505
  where
    term a rest = fmaDouble z rest a

-- | Gives the sine of half of acos x, as a part that the first function has shortened and a rest. The third number is
-- by what fraction that angle exceeds its sine.
halfChord :: Double -> (Double -> Double) -> (Double -> Double -> Double -> Double) -> Double
{-# INLINE halfChord #-}
halfChord x shorten finish = finish y (fmaDouble (negate y) y z / fmaDouble root factor y) (series z * z)
  where
    !z = 0.5 * (1 - x)
    !inverse = roughInverseRoot z
    !root = inverse * z
    !factor = fmaDouble (-0.5 * inverse) root 1.5
    !y = shorten root

-- | To about 33 bits, for a normal number.
roughInverseRoot :: Double -> Double
roughInverseRoot z = case indexItem inverseRoots (andInt (shiftRight bits 46) 127) of
  Box entry ->
    let !guess = entry * bitsToDouble (shiftLeft (1534 - shiftRight bits 53) 52)
        term a rest = fmaDouble (fmaDouble (negate (guess * guess)) z 1) rest a
     in guess * term 0.9999999998599908 (term 0.4999999994959554 (term 0.3750175008673452 0.31252362655451865))
  where
    !bits = doubleToBits z

-- | For the middles of 64 steps from a half to 1, and of 64 from 1 to 2. Each has 15 decimal digits.
inverseRoots :: Items Double
{-# NOINLINE inverseRoots #-}
inverseRoots = tabulate 128 $ \j ->
  let (middle, unit) = if j < 64 then ((j + 64.5) / 128, 1e14) else ((j + 0.5) / 64, 1e15)
   in nearestWhole (rounded (wide unit / wideSqrt (wide middle))) / unit

-- | A polynomial in the distance from the middle of a 256th. Its constant comes in two parts, of which the first can be
-- added to a right angle exactly.
data Piece = Piece !Double !Double !Double !Double !Double !Double !Double !Double !Double !Double !Double !Double

-- | The parts of the sum are not in proportion: the second may be a hundredth of the first.
fromTable :: Double -> Wide
{-# INLINE fromTable #-}
fromTable x = case indexItem pieces (j - 32) of
  Box (Piece a a' c1 c2 c3 c4 c5 c6 c7 c8 c9 c10) ->
    let higher = term c2 $ term c3 $ term c4 $ term c5 $ term c6 $ term c7 $ term c8 $ term c9 c10
     in Wide a (fmaDouble c1 z (fmaDouble (z * z) higher a'))
  where
    !j = doubleToInt (256 * x)
    !z = x - (intToDouble j + 0.5) / 256
    term a rest = fmaDouble z rest a

-- | From 32 / 256 up. The degree rises towards the pole at 1.
pieces :: Items Piece
{-# NOINLINE pieces #-}
pieces = tabulate 216 $ \j ->
  let degree = 6 + length (filter (<= j + 32) [128, 192, 236, 244])
      fitted = minimax degree [1] (-1 / 512) (1 / 512) (taylor ((j + 32.5) / 256))
      a = (rounded (head fitted) + 2) - 2
      c k = rounded ((fitted ++ repeat 0) !! k)
   in Piece a (rounded (head fitted - wide a)) (c 1) (c 2) (c 3) (c 4) (c 5) (c 6) (c 7) (c 8) (c 9) (c 10)

-- | The Taylor series about x.
taylor :: Double -> [Wide]
taylor x = from 0 (angleOf (wide x) side) (1 / side)
  where
    square = 1 - exactProduct x x
    side = wideSqrt square
    from k a b = a : from (k + 1) b
      ((wide ((k + 1) * (2 * k + 1) * x) * b + wide (k * k) * a) / (square * wide ((k + 1) * (k + 2))))
