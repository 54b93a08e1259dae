{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Double and Float as fractions: division, rounding, ranges and exact conversion.
module Lazuli.Float (scaleDouble, isFinite) where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real

isFinite :: Double -> Bool
isFinite x = x - x == 0

-- | Multiplies by a power of two, rounding once.
scaleDouble, scaleFar :: Int -> Double -> Double
{-# INLINE scaleDouble #-}
{-# NOINLINE scaleFar #-}
scaleDouble k x = if leUnsigned (k + 1022) 2045 then x * bitsToDouble (shiftLeft (k + 1023) 52) else scaleFar k x
scaleFar k x
  | x == 0 || not (isFinite x) = x
  | otherwise = case decodeDouble x of (m, e) -> encodeDouble (Small m) (e + max (negate 4000) (min 4000 k))

-- | The nearest number that has the given count of bits, none of them below the given exponent.
nearest :: Int -> Int -> Rational -> Double
{-# NOINLINE nearest #-}
nearest bits least (n :% d)
  | n == 0 = 0
  | n < 0 = negate (nearest bits least (negate n :% d))
  | d < 0 = overflowed (integerLog2 n - bits + 1)
  | otherwise = encodeDouble (if roundsUp then q + 1 else q) e
  where
    estimate = integerLog2 n - integerLog2 d
    top = if fst (divideAt estimate) == 0 then estimate - 1 else estimate
    e = max least (top - bits + 1)
    (q, half) = divideAt e
    roundsUp = half == GT || half == EQ && odd q

    -- A ratio of bounded numbers can wrap round to a negative denominator. GHC then keeps no bit that is below the
    -- numerator's, and always rounds up.
    overflowed k = encodeDouble (fst (divideAt k) + 1) k

    -- The whole part of the ratio over 2^k, and how the rest compares with a half.
    divideAt k =
      let divisor = integerShift d (max 0 k)
          (whole, rest) = quotRem (integerShift n (max 0 (negate k))) divisor
       in (whole, compare (2 * rest) divisor)

-- | Whether a number of so many bits holds it exactly.
fitsBits :: Int -> Int -> Bool
{-# INLINE fitsBits #-}
fitsBits bits n = ltUnsigned (n + shiftLeft 1 bits) (shiftLeft 2 bits)

instance Fractional Double where
  {-# INLINE fromRational #-}
  (/) = divDouble
  fromRational (Small n :% Small d) | d > 0 && fitsBits 53 n && fitsBits 53 d = intToDouble n / intToDouble d
  fromRational ratio = nearest 53 (negate 1074) ratio
  fromDouble x = x
  fromFloat x _ = x

instance Fractional Float where
  {-# INLINE fromRational #-}
  (/) = divFloat
  fromRational (Small n :% Small d) | d > 0 && fitsBits 24 n && fitsBits 24 d = intToFloat n / intToFloat d
  fromRational ratio = narrow (nearest 24 (negate 149) ratio)
  fromDouble = narrow
  fromFloat x _ = narrow x

instance Real Double where
  toRational = doubleToRational
  toFractional x = fromDouble x

-- | Infinity counts as the first power of two that is out of range, and NaN as -1.5 times that.
finiteFloat :: Float -> Double
{-# INLINE finiteFloat #-}
finiteFloat x = if isFinite (widen x) then widen x else beyondFloats (widen x)

beyondFloats :: Double -> Double
{-# NOINLINE beyondFloats #-}
beyondFloats x = case decodeDouble x of (m, _) -> scaleDouble 76 (intToDouble m)

instance Real Float where
  toRational x = doubleToRational (finiteFloat x)
  toFractional x = fromFloat (widen x) (toRational x)

-- | From 2^52 up, every Double is whole.
mayHaveFraction :: Double -> Bool
{-# INLINE mayHaveFraction #-}
mayHaveFraction x = abs x < intToDouble (shiftLeft 1 52)

wholeDouble :: Double -> Integer
{-# NOINLINE wholeDouble #-}
wholeDouble x = case doubleToRational x of n :% _ -> n

-- | Rounds by correcting the truncated number, given the part that was cut off.
roundWith :: Integral b => (Int -> Double -> Int) -> Double -> b
{-# INLINE roundWith #-}
roundWith correct x
  | mayHaveFraction x = let !n = doubleToInt x in fromInt (correct n (x - intToDouble n))
  | otherwise = fromInteger (wholeDouble x)

instance RealFrac Double where
  {-# INLINE truncate #-}
  {-# INLINE floor #-}
  {-# INLINE ceiling #-}
  properFraction x
    | mayHaveFraction x = let !n = doubleToInt x in (fromInt n, x - intToDouble n + 0)
    | otherwise = (fromInteger (wholeDouble x), 0)
  truncate x = roundWith (\n _ -> n) x
  floor x = roundWith (\n part -> if part < 0 then n - 1 else n) x
  ceiling x = roundWith (\n part -> if part > 0 then n + 1 else n) x
  round x
    | mayHaveFraction x && abs (x - intToDouble (doubleToInt x)) == 0.5 = breakTie (fromInt (doubleToInt x))
    | otherwise = roundWith (\n part -> if abs part < 0.5 then n else away n) x
    where
      -- The result's type says what is even.
      breakTie n = if even n then n else away n

      away :: Num n => n -> n
      away n = if x < 0 then n - 1 else n + 1

instance RealFrac Float where
  properFraction x = case properFraction (finiteFloat x) of (n, part) -> (n, narrow part)
  truncate x = truncate (finiteFloat x)
  floor x = floor (finiteFloat x)
  ceiling x = ceiling (finiteFloat x)
  round x = round (finiteFloat x)

instance Enum Double where
  {-# INLINE enumFromTo #-}
  succ x = x + 1
  pred x = x - 1
  toEnum = intToDouble
  fromEnum x = truncate x
  enumFrom a = fractionalFrom a
  enumFromThen a b = fractionalFromThen a b
  enumFromTo a z = fractionalFromTo a z
  enumFromThenTo a b z = fractionalFromThenTo a b z

instance Enum Float where
  succ x = x + 1
  pred x = x - 1
  toEnum = intToFloat
  fromEnum x = truncate x
  enumFrom a = fractionalFrom a
  enumFromThen a b = fractionalFromThen a b
  enumFromTo a z = fractionalFromTo a z
  enumFromThenTo a b z = fractionalFromThenTo a b z
