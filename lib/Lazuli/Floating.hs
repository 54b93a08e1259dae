{-# LANGUAGE NoImplicitPrelude #-}

-- | The classes Floating and RealFloat.
module Lazuli.Floating (Floating (..), RealFloat (..)) where

import Lazuli.ArcSine
import Lazuli.ArcTangent
import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Exponential
import Lazuli.Float
import Lazuli.FloatExponential
import Lazuli.FloatTrigonometric
import Lazuli.Hyperbolic
import Lazuli.Logarithm
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Tangent
import Lazuli.Trigonometric

infixr 8 **

class Fractional a => Floating a where
  pi :: a
  exp, log, sqrt :: a -> a
  (**), logBase :: a -> a -> a
  sin, cos, tan, asin, acos, atan :: a -> a
  sinh, cosh, tanh, asinh, acosh, atanh :: a -> a

  x ** y = exp (log x * y)
  logBase base x = log x / log base
  sqrt x = x ** 0.5
  tan x = sin x / cos x
  tanh x = sinh x / cosh x

class (RealFrac a, Floating a) => RealFloat a where
  floatRadix :: a -> Integer
  floatDigits :: a -> Int
  floatRange :: a -> (Int, Int)
  decodeFloat :: a -> (Integer, Int)
  encodeFloat :: Integer -> Int -> a
  exponent :: a -> Int
  significand :: a -> a
  scaleFloat :: Int -> a -> a
  isNaN, isInfinite, isDenormalized, isNegativeZero, isIEEE :: a -> Bool
  atan2 :: a -> a -> a

  exponent x = case decodeFloat x of (m, e) -> if m == 0 then 0 else e + floatDigits x
  significand x = encodeFloat (fst (decodeFloat x)) (negate (floatDigits x))
  scaleFloat k x
    | k == 0 || x == 0 || isNaN x || isInfinite x = x
    | otherwise = case decodeFloat x of (m, e) -> encodeFloat m (e + max (negate reach) (min reach k))
    where
      -- Further than any number can go, and too short for the exponent to wrap round.
      reach = case floatRange x of (low, high) -> high - low + 4 * floatDigits x
  atan2 y x
    | x > 0 = atan (y / x)
    | isNaN x || isNaN y = x + y
    | y < 0 || isNegativeZero y && (x < 0 || isNegativeZero x) = negate (atan2 (negate y) x)
    | y > 0 = if x == 0 then pi / 2 else pi + atan (y / x)
    | otherwise = if x < 0 || isNegativeZero x then pi else y

instance Floating Double where
  pi = 3.141592653589793
  exp = expDouble
  log = logDouble
  sqrt = sqrtDouble
  (**) = powDouble
  sin = sinDouble
  cos = cosDouble
  tan = tanDouble
  asin = asinDouble
  acos = acosDouble
  atan = atanDouble
  sinh = sinhOf
  cosh = coshOf
  tanh = tanhOf
  asinh = asinhOf
  acosh = acoshOf
  atanh = atanhOf

single :: (Double -> Double) -> Float -> Float
{-# INLINE single #-}
single f x = narrow (f (widen x))

instance Floating Float where
  pi = narrow pi
  exp = expFloat
  log = logFloat
  sqrt = single sqrt
  (**) = powFloat
  sin = sinFloat
  cos = cosFloat
  tan = tanFloat
  asin = asinFloat
  acos = acosFloat
  atan = atanFloat
  sinh = sinhOf
  cosh = coshOf
  tanh = tanhOf
  asinh = asinhOf
  acosh = acoshOf
  atanh = atanhOf

instance RealFloat Double where
  floatRadix _ = 2
  floatDigits _ = 53
  floatRange _ = (-1021, 1024)
  decodeFloat x = case decodeDouble x of (m, e) -> (Small m, e)
  encodeFloat = encodeAsGhc
  scaleFloat = scaleDouble
  isNaN x = x /= x
  isInfinite x = abs x == infinity
  isDenormalized x = x /= 0 && abs x < 2.2250738585072014e-308
  isNegativeZero x = doubleToBits x == minInt
  isIEEE _ = True

instance RealFloat Float where
  floatRadix _ = 2
  floatDigits _ = 24
  floatRange _ = (-125, 128)
  decodeFloat x = case decodeDouble (widen x) of
    (0, _) -> (0, 0)
    (m, e) -> (Small (shiftRight m 29), min 105 (e + 29))
  encodeFloat m e = narrow (encodeAsGhc m e)
  scaleFloat k = single (scaleDouble k)
  isNaN x = x /= x
  isInfinite x = isInfinite (widen x)
  isDenormalized x = x /= 0 && abs x < 1.17549435e-38
  isNegativeZero x = isNegativeZero (widen x)
  isIEEE _ = True
