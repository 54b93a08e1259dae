{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The classes Real, Integral, Fractional and RealFrac, and the integral types' instances.
module Lazuli.Real where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text

infixr 8 ^, ^^
infixl 7 /, `quot`, `rem`, `div`, `mod`, :%

-- | In lowest terms, with a positive denominator.
data Ratio a = !a :% !a

type Rational = Ratio Integer

-- | The last method is hidden from programs.
class (Num a, Ord a) => Real a where
  toRational :: a -> Rational

  -- | 'realToFrac'.
  toFractional :: Fractional b => a -> b
  toFractional x = fromRational (toRational x)

-- | The last two methods are hidden from programs.
class (Real a, Enum a) => Integral a where
  quot, rem, div, mod :: Located => a -> a -> a
  quotRem, divMod :: Located => a -> a -> (a, a)
  toInteger :: a -> Integer

  -- | 'fromIntegral'.
  toNum :: Num b => a -> b

  -- | 'gcd'.
  commonDivisor :: a -> a -> a

  quot a b = fst (quotRem a b)
  rem a b = snd (quotRem a b)
  div a b = fst (divMod a b)
  mod a b = snd (divMod a b)
  divMod a b = case quotRem a b of
    (q, r) -> if signum r == negate (signum b) then (q - 1, r + b) else (q, r)
  toNum n = fromInteger (toInteger n)
  commonDivisor a b = euclid (abs a) (abs b)

-- | The last two methods are hidden from programs.
class Num a => Fractional a where
  (/) :: Located => a -> a -> a
  recip :: Located => a -> a
  fromRational :: Rational -> a

  -- | 'realToFrac' from Double.
  fromDouble :: Double -> a

  -- | From a Float, given as a Double and as its 'toRational'. They differ if it is not finite.
  fromFloat :: Double -> Rational -> a

  a / b = a * recip b
  recip a = 1 / a
  fromDouble x = fromRational (doubleToRational x)
  fromFloat _ exact = fromRational exact

class (Real a, Fractional a) => RealFrac a where
  properFraction :: Integral b => a -> (b, a)
  truncate, round, ceiling, floor :: Integral b => a -> b

  truncate x = fst (properFraction x)
  round x = case properFraction x of
    (whole, part) ->
      let away = if part < 0 then whole - 1 else whole + 1
       in case signum (abs part - 0.5) of
            -1 -> whole
            0 -> if even whole then whole else away
            1 -> away
            _ -> error "round: the fractional part is not a number"
  ceiling x = case properFraction x of (whole, part) -> if part > 0 then whole + 1 else whole
  floor x = case properFraction x of (whole, part) -> if part < 0 then whole - 1 else whole

fromIntegral :: (Integral a, Num b) => a -> b
{-# INLINE fromIntegral #-}
fromIntegral n = toNum n

realToFrac :: (Real a, Fractional b) => a -> b
{-# INLINE realToFrac #-}
realToFrac x = toFractional x

even, odd :: Integral a => a -> Bool
{-# INLINE even #-}
{-# INLINE odd #-}
even n = n `rem` 2 == 0
odd n = not (even n)

gcd, lcm :: Integral a => a -> a -> a
gcd a b = commonDivisor a b
lcm a b
  | b == 0 || a == 0 = 0
  | otherwise = abs (a `quot` gcd a b * b)

euclid :: Integral a => a -> a -> a
euclid a b = if b == 0 then a else euclid b (a `rem` b)

(^) :: (Num a, Integral b) => a -> b -> a
{-# INLINE (^) #-}
x ^ n = if n == 2 then x * x else power x n

power :: (Num a, Integral b) => a -> b -> a
power base count
  | count < 0 = error "Negative exponent"
  | count == 0 = 1
  | otherwise = bySquaring (*) base count

-- | For a positive count. The products are formed in GHC's order, so that floating-point results have the same bits.
bySquaring :: Integral b => (a -> a -> a) -> a -> b -> a
{-# INLINE bySquaring #-}
bySquaring times base count = start base count
  where
    start x n
      | even n = start (times x x) (n `quot` 2)
      | otherwise = collect x x (n `quot` 2)
    collect acc x n
      | n == 0 = acc
      | otherwise = let square = times x x in collect (if even n then acc else times square acc) square (n `quot` 2)

(^^) :: (Fractional a, Integral b) => a -> b -> a
x ^^ n = if n >= 0 then x ^ n else recip (x ^ negate n)

divideByZero, overflow :: Bytes -> a
{-# NOINLINE divideByZero #-}
{-# NOINLINE overflow #-}
divideByZero place = failAt place "divide by zero"
overflow place = failAt place "arithmetic overflow"

-- | Of a positive number. For a constant the optimiser decides this, and the division becomes a shift or mask.
isPowerOfTwo :: Int -> Bool
{-# INLINE isPowerOfTwo #-}
isPowerOfTwo n = andInt n (n - 1) == 0

-- | Division that rounds down, by a positive number.
divPositive, modPositive :: Int -> Int -> Int
{-# INLINE divPositive #-}
{-# INLINE modPositive #-}
divPositive a b
  | isPowerOfTwo b = shiftRight a (trailingZeros b)
  | otherwise = xorInt (signMask a) (quotUnsigned (xorInt (signMask a) a) b)
modPositive a b
  | isPowerOfTwo b = andInt a (b - 1)
  | otherwise = let r = remInt a b in r + andInt b (signMask r)

-- | Division by a number that is not positive.
quotRare, remRare, divRare, modRare :: Bytes -> Int -> Int -> Int
{-# NOINLINE quotRare #-}
{-# NOINLINE remRare #-}
{-# NOINLINE divRare #-}
{-# NOINLINE modRare #-}
quotRare place !a b
  | b == 0 = divideByZero place
  | b == negate 1 && a == minInt = overflow place
  | otherwise = quotInt a b
remRare place !a b
  | b == 0 = divideByZero place
  | b == negate 1 = 0
  | otherwise = remInt a b
divRare place a b = if remRare place a b > 0 then quotRare place a b - 1 else quotRare place a b
modRare place a b = let r = remRare place a b in if r > 0 then r + b else r

-- | Pairs a quotient with its remainder.
withRemainder :: Num a => (a -> a -> a) -> a -> a -> (a, a)
{-# INLINE withRemainder #-}
withRemainder divide a b = let !q = divide a b; !r = a - q * b in (q, r)

-- | For a bounded type. The quotient by -1 may overflow, which is no failure unless it is used.
withBoundedRemainder :: (Num a, Ord a) => (a -> a -> a) -> a -> a -> (a, a)
{-# INLINE withBoundedRemainder #-}
withBoundedRemainder divide !a b = if b < 0 && b == -1 then (divide a b, 0) else withRemainder divide a b

instance Real Int where
  toRational n = Small n :% 1

instance Integral Int where
  {-# INLINE quot #-}
  {-# INLINE rem #-}
  {-# INLINE div #-}
  {-# INLINE mod #-}
  {-# INLINE quotRem #-}
  {-# INLINE divMod #-}
  quot !a b = if b > 0 then quotInt a b else quotRare site a b
  rem !a b = if b > 0 then remInt a b else remRare site a b
  div !a b = if b > 0 then divPositive a b else divRare site a b
  mod !a b = if b > 0 then modPositive a b else modRare site a b
  quotRem a b = withBoundedRemainder quot a b
  divMod a b = withBoundedRemainder div a b
  toInteger n = Small n
  toNum n = fromInt n
  commonDivisor a b
    | a == minInt || b == minInt || b == 0 = euclid (abs a) (abs b)
    | otherwise = binaryGcd (remUnsigned (abs a) (abs b)) (abs b)

-- | Of a natural and a positive number. Shifts and subtractions are quicker than Euclid's divisions.
binaryGcd :: Int -> Int -> Int
binaryGcd 0 b = b
binaryGcd a b = shiftLeft (go (oddPart a) (oddPart b)) (trailingZeros (orInt a b))
  where
    oddPart n = shiftRight n (trailingZeros n)
    go x y = let gap = x - y in if gap == 0 then x else go (shiftRight (abs gap) (trailingZeros gap)) (min x y)

quotWord, remWord :: Located => Int -> Int -> Int
{-# INLINE quotWord #-}
{-# INLINE remWord #-}
quotWord !a b = if b == 0 then divideByZero site else quotUnsigned a b
remWord !a b = if b == 0 then divideByZero site else remUnsigned a b

instance Real Word where
  toRational w = wordToInteger w :% 1

instance Integral Word where
  quot = coerce quotWord
  rem = coerce remWord
  div = coerce quotWord
  mod = coerce remWord
  quotRem a b = withRemainder quot a b
  divMod a b = withRemainder quot a b
  toInteger = wordToInteger
  toNum w = fromWord w

instance Real Word64 where
  toRational w = toInteger w :% 1

instance Integral Word64 where
  quot = coerce quotWord
  rem = coerce remWord
  div = coerce quotWord
  mod = coerce remWord
  quotRem a b = withRemainder quot a b
  divMod a b = withRemainder quot a b
  toInteger = coerce wordToInteger
  toNum w = fromWord (coerce w)

divideIntegers :: Located => (Int -> Int -> Int) -> (Integer -> Integer -> Integer) -> Integer -> Integer -> Integer
{-# INLINE divideIntegers #-}
divideIntegers small big a b = smallOrBig (\_ divisor -> divisor <= 0) small checked a b
  where
    checked x y = case y of
      Small 0 -> divideByZero site
      _ -> big x y

instance Real Integer where
  toRational n = n :% 1

instance Integral Integer where
  {-# INLINE div #-}
  {-# INLINE mod #-}
  quot a b = divideIntegers quotInt integerQuot a b
  rem a b = divideIntegers remInt integerRem a b
  div a b = divideIntegers divPositive integerDiv a b
  mod a b = divideIntegers modPositive integerMod a b
  quotRem a b = withRemainder quot a b
  divMod a b = withRemainder div a b
  toInteger n = n
  commonDivisor a b = smallOrBig (\x y -> x == minInt || y == minInt) commonDivisor integerGcd a b

-- | A mantissa of 53 bits and an exponent, or two zeros. The sign of a NaN depends on how it was computed, so every
-- NaN decodes as the processor's 0 / 0.
decodeDouble :: Double -> (Int, Int)
decodeDouble x
  | biased /= 0 = (signed (fraction + shiftLeft 1 52), biased - 1075)
  | fraction == 0 = (0, 0)
  | otherwise = let gap = leadingZeros fraction - 11 in (signed (shiftLeft fraction gap), negate 1074 - gap)
  where
    bits = if x == x then doubleToBits x else shiftLeft (negate 1) 51
    biased = andInt (shiftRight bits 52) 0x7ff
    fraction = andInt bits (shiftLeft 1 52 - 1)
    signed n = if bits < 0 then negate n else n

doubleToRational :: Double -> Rational
doubleToRational x = case decodeDouble x of
  (m, e)
    | e >= 0 -> integerShift (Small m) e :% 1
    | otherwise ->
        let common = min (negate e) (trailingZeros m)
         in Small (shiftRight m common) :% integerShift 1 (negate e - common)

-- Ranges of fractional numbers. An element is the first plus a multiple of the step, so errors do not add up,
-- and the range ends half a step past its limit.

fractionalFrom :: Fractional a => a -> [a]
{-# INLINE fractionalFrom #-}
fractionalFrom first = build (\cons _ -> let go !k = (let !x = first + k in cons x (go (k + 1))) in go 0)

fractionalFromThen :: Fractional a => a -> a -> [a]
{-# INLINE fractionalFromThen #-}
fractionalFromThen first second = build $ \cons _ ->
  let step = second - first
      go !k = let !x = first + k * step in cons x (go (k + 1))
   in go 0

fractionalFromTo :: (Ord a, Fractional a) => a -> a -> [a]
{-# INLINE fractionalFromTo #-}
fractionalFromTo first limit = let end = limit + 1 / 2 in takeWhile (<= end) (fractionalFrom first)

fractionalFromThenTo :: (Ord a, Fractional a) => a -> a -> a -> [a]
fractionalFromThenTo first second limit = takeWhile within (fractionalFromThen first second)
  where
    end = limit + (second - first) / 2
    within x = if second >= first then x <= end else x >= end
