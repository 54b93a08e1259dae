{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The hyperbolic functions and their inverses. GHC's come from the GNU C library and can be two units from the
-- truth, so a better formula would print other digits. These take the same rounded steps, in the same precision.
module Lazuli.Hyperbolic (sinhOf, coshOf, tanhOf, asinhOf, acoshOf, atanhOf) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Exponential
import Lazuli.Float
import Lazuli.FloatExponential
import Lazuli.Logarithm
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real

-- | What differs between Double and Float.
class (Ord a, Fractional a) => Precision a where
  toDouble :: a -> Double
  exponential, logarithm :: a -> a

  -- | a * b + c, which is rounded once for a Double and twice for a Float.
  mulAdd :: a -> a -> a -> a

  -- | The logarithm of 2, in a short first part and the rest.
  log2Parts :: (a, a)

  -- | Polynomials whose coefficients are given from the lowest power up.
  quintic :: a -> a -> a -> a -> a -> a -> a -> a
  septic :: a -> a -> a -> a -> a -> a -> a -> a -> a

  -- | From this power of two on, 'expMinusOne' subtracts its one before it adds the leading term.
  earlyOne :: a

  -- | Beyond this, the one under the root of 'asinhOf' is left out. Below its reciprocal, so is the square.
  largeArea :: a

  -- | Up to this, 'halfExp' takes the whole exponential.
  largestExponent :: a

  -- | What a bound is compared with: of a Double, only the high half.
  leading :: a -> a

instance Precision Double where
  toDouble x = x
  exponential = expDouble
  logarithm = logDouble
  mulAdd = fmaDouble
  log2Parts = (6.93147180369123816490e-1, 1.90821492927058770002e-10)
  quintic c0 c1 c2 c3 c4 c5 x =
    let y = x * x in mulAdd (y * y) (mulAdd x c5 c4) (mulAdd y (mulAdd x c3 c2) (mulAdd x c1 c0))
  septic c1 c2 c3 c4 c5 c6 c7 x =
    let y = x * x
        low = mulAdd x c1 (y * mulAdd x c3 c2)
     in mulAdd (y * y * y) (mulAdd x c7 c6) (mulAdd (y * y) (mulAdd x c5 c4) low)
  earlyOne = 20
  largeArea = 268435456
  largestExponent = 709.7822265624999
  leading x = bitsToDouble (andInt (doubleToBits x) (shiftLeft (-1) 32))

instance Precision Float where
  toDouble = widen
  exponential = expFloat
  logarithm = logFloat
  mulAdd a b c = a * b + c
  log2Parts = (6.9313812256e-1, 9.0580006145e-6)
  quintic c0 c1 c2 c3 c4 c5 x = c0 + x * (c1 + x * (c2 + x * (c3 + x * (c4 + x * c5))))
  septic c1 c2 c3 c4 c5 c6 c7 x = x * (c1 + x * (c2 + x * (c3 + x * (c4 + x * (c5 + x * (c6 + x * c7))))))
  earlyOne = 23
  largeArea = 32768
  largestExponent = 88.72167205810547
  leading x = x

through :: Precision a => (Double -> Double) -> a -> a
{-# INLINE through #-}
through f x = fromDouble (f (toDouble x))

-- | e^x - 1, for x from -2 to 44. It is 2^k (1 + r - e) - 1, where e corrects the first term of a series.
expMinusOne :: Precision a => a -> a
expMinusOne x
  | k == 0 = r - mulAdd r quotient (negate halfSquare)
  | k == -1 = 0.5 * (r - e) - 0.5
  | k == 1 = if r < -0.25 then -2 * (e - (r + 0.5)) else 1 + 2 * (r - e)
  | k < 0 || k > 56 = power * (1 - (e - r)) - 1
  | steps < earlyOne = power * ((1 - recip power) - (e - r))
  | otherwise = power * ((r - (e + recip power)) + 1)
  where
    !k = doubleToInt (toDouble (1.4426950408889634 * x + (if x < 0 then -0.5 else 0.5)))
    !steps = fromInt k
    !power = fromDouble (scaleDouble k 1)
    !high = x - steps * fst log2Parts
    !low = steps * snd log2Parts
    !r = high - low
    !lost = (high - r) - low
    !halfSquare = r * (0.5 * r)
    !series = quintic 1 (-3.33333333333331316428e-2) 1.58730158725481460165e-3 (-7.93650757867487942473e-5)
                4.00821782732936239552e-6 (-2.01099218183624371326e-7) halfSquare
    !t = mulAdd (negate series) (0.5 * r) 3
    !quotient = halfSquare * ((series - t) / mulAdd (negate r) t 6)
    !e = mulAdd r (quotient - lost) (negate lost) - halfSquare

-- | log (1 + x), for a finite x that is not negative. It writes 1 + x as 2^k (1 + f).
logOnePlus :: Precision a => a -> a
logOnePlus x
  | toDouble x < 0.4142136573791504 = x - (halfSquare x - correction x)
  | otherwise = steps * fst log2Parts - ((halfSquare f - (correction f + mulAdd steps (snd log2Parts) lost)) - f)
  where
    u = 1 + x
    k = shiftRight (doubleToBits (toDouble u) - 0x3fe6a09e00000000) 52
    steps = fromInt k
    f = through (scaleDouble (negate k)) u - 1
    lost = (if u >= 2 then 1 - (u - x) else x - (u - 1)) / u
    halfSquare y = 0.5 * y * y
    correction y =
      let s = y / (2 + y)
       in s * (halfSquare y + septic 0.6666666666666735130 0.3999999999940941908 0.2857142874366239149
                                0.2222219843214978396 0.1818357216161805012 0.1531383769920937332
                                0.1479819860511658591 (s * s))

-- | Half of e^x, even where e^x itself is too large.
halfExp :: Precision a => a -> a
halfExp x
  | x <= largestExponent = 0.5 * exponential x
  | otherwise = let root = exponential (0.5 * x) in 0.5 * root * root

sinhOf, coshOf, tanhOf, asinhOf, acoshOf, atanhOf :: Precision a => a -> a
sinhOf = oddFunction positive
  where
    positive x
      | x >= 22 = halfExp x
      | otherwise = let t = expMinusOne x in 0.5 * (if x < 1 then 2 * t - t * t / (t + 1) else t + t / (t + 1))
coshOf x
  | abs x < 0.3465735912322998 = let t = expMinusOne (abs x); w = 1 + t in 1 + t * t / (w + w)
  | abs x < 22 = let t = exponential (abs x) in 0.5 * t + 0.5 / t
  | otherwise = halfExp (abs x)
tanhOf y
  | abs y >= 2.7755575615628914e-17 = if y < 0 then negate (positive (negate y)) else positive y
  | otherwise = y
  where
    positive x
      | x >= 22 = 1
      | x >= 1 = 1 - 2 / (expMinusOne (2 * x) + 2)
      | otherwise = let t = expMinusOne (-2 * x) in negate t / (t + 2)
asinhOf = oddFunction positive
  where
    positive x
      | x < recip largeArea = x
      | leading x > largeArea = logOfTwice x
      | leading x > 2 = logarithm (2 * x + 1 / (through sqrtDouble (x * x + 1) + x))
      | otherwise = logOnePlus (x + x * x / (1 + through sqrtDouble (1 + x * x)))
acoshOf x
  | x >= 268435456 = logOfTwice x
  | leading x > 2 = logarithm (2 * x - 1 / (x + through sqrtDouble (x * x - 1)))
  | x >= 1 = let t = x - 1 in logOnePlus (t + through sqrtDouble (2 * t + t * t))
  | otherwise = fromDouble notANumber
atanhOf = oddFunction positive
  where
    positive x
      | x < 0.5 = 0.5 * logOnePlus (2 * x + 2 * x * x / (1 - x))
      | x < 1 = 0.5 * logOnePlus (2 * x / (1 - x))
      | otherwise = fromDouble (if x == 1 then infinity else notANumber)

logOfTwice :: Precision a => a -> a
logOfTwice x = logarithm x + 0.6931471805599453
