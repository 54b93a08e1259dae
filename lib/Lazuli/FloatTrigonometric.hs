{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The trigonometric functions of a Float, and their inverses.
module Lazuli.FloatTrigonometric (sinFloat, cosFloat, tanFloat, asinFloat, acosFloat, atanFloat) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Float
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Trigonometric

infixr 5 +:

-- | A polynomial, from its first coefficient and the rest.
(+:) :: Float -> (Float -> Float) -> Float -> Float
{-# INLINE (+:) #-}
(a +: higher) x = a + x * higher x

-- | With the last twelve bits cleared, so that the product of two is exact.
shortened :: Float -> Float
shortened x = bitsToFloat (andInt (floatToBits x) 0xfffff000)

-- | Gives the right angles in a positive angle, and what remains. The first function takes them from a small angle.
inQuadrant :: (Double -> Double -> Double) -> Float -> (Int -> Double -> a) -> a
{-# INLINE inQuadrant #-}
inQuadrant less angle finish
  | x < 120 = finish turns (less (intToDouble turns) x)
  | isFinite x = finish many (intToDouble (fraction - shiftLeft many 62) * scaleDouble (-62) 1.5707963267948966)
  | otherwise = finish 0 notANumber
  where
    fraction = inRightAngles angle
    many = shiftRight (fraction + shiftLeft 1 61) 62
    !x = widen angle
    turns = shiftRight (doubleToInt (x * (16777216 * 0.6366197723675814)) + 8388608) 24

-- | 96 bits of 2 / pi, as 64 and 32.
data Window = Window !Int !Int

-- | For each eighth exponent from 2 up, the bits that matter to an angle of that size.
windows :: Items Window
{-# NOINLINE windows #-}
windows = tabulate 16 $ \j ->
  let bits = integerShift 1 (fixedBits + 72 + 8 * doubleToInt j) `quot` fixedHalfPi
   in Window (lowBits (integerShift bits (-32))) (andInt (lowBits bits) 0xffffffff)

-- | A large positive angle, less its whole turns, with 62 bits after the point.
inRightAngles :: Float -> Int
inRightAngles angle = case indexItem windows (andInt (shiftRight bits 26) 15) of
  Box (Window high low) -> m * high + shiftRight (m * low) 32
  where
    bits = floatToBits angle
    m = shiftLeft (andInt bits 0x7fffff + 0x800000) (andInt (shiftRight bits 23) 7)

-- | The sine of an angle that is so many right angles further on.
sineAfter :: Int -> Float -> Float
sineAfter extra angle = inQuadrant (\k x -> fmaDouble k (-1.5707963267948966) x) angle $ \turns r ->
  let z = r * r
      sine = fmaDouble (r * z * z) (fmaDouble z (-1.9517298981385725e-4) 8.332178146138854e-3)
        (fmaDouble (r * z) (-0.16666654943701084) r)
      cosine = fmaDouble (z * z * z) (fmaDouble z 2.4390450703564542e-5 (-1.388676379437604e-3))
        (fmaDouble (z * z) 4.1666623324344516e-2 (fmaDouble z (-0.49999999725108224) 1))
      size = narrow (if even (turns + extra) then sine else cosine)
   in if andInt (turns + extra) 2 == 0 then size else negate size

sinFloat, cosFloat, tanFloat :: Float -> Float
sinFloat = oddFunction (sineAfter 0)
cosFloat x = sineAfter 1 (abs x)
tanFloat = oddFunction positive
  where
    positive x
      | x <= 0.7853981256484985 = tangent False x 0
      | otherwise = inQuadrant (\k y -> y - k * 1.5707963267948966) x $ \turns r ->
          tangent (odd turns) (narrow r) (narrow (r - widen (narrow r)))

-- | Of a sum of at most half a right angle, or of one that is a right angle further on.
tangent :: Bool -> Float -> Float -> Float
tangent turned x x'
  | x < 0 = negate (tangent turned (negate x) (negate x'))
  | x < 1.220703125e-4 = if turned then -1 / x else x
  | x >= 0.6743354797363281 = fromDiagonal ((0.7853981256484985 - x) + (3.7748947079e-8 - x'))
  | turned = negativeReciprocal x (tangentExcess x x')
  | otherwise = x + tangentExcess x x'
  where
    side = if turned then -1 else 1
    fromDiagonal u
      | abs u < 1.220703125e-4 = side * (1 - 2 * side * u)
      | otherwise = let excess = tangentExcess u 0; t = u + excess in side - 2 * (u - (t * t / (t + side) - excess))

-- | tan (x + x') - x. The series is summed in two halves, of every other term.
tangentExcess :: Float -> Float -> Float
tangentExcess x x' = (x' + z * (z * x * (one (z * z) + z * other (z * z)) + x')) + 0.33333334327 * (z * x)
  where
    z = x * x
    one = 0.13333334029 +: 2.186948806e-2 +: 3.5920790397e-3 +: 5.8804126456e-4 +: 7.8179444245e-5
      +: const (-1.8558637748e-5)
    other = 5.3968254477e-2 +: 8.8632395491e-3 +: 1.4562094584e-3 +: 2.4646313977e-4 +: 7.1407252108e-5
      +: const 2.5907305826e-5

-- | -1 / (a + b), with one step of Newton's method for what the sum and the division lose.
negativeReciprocal :: Float -> Float -> Float
negativeReciprocal a b = short + guess * ((1 + short * high) + short * (b - (high - a)))
  where
    guess = -1 / (a + b)
    short = shortened guess
    high = shortened (a + b)

asinFloat, acosFloat, atanFloat :: Float -> Float
asinFloat = oddFunction positive
  where
    positive x
      | x < 0.5 = x + x * excess (x * x)
      | x >= 1 = if x == 1 then right else narrow notANumber
      | x >= 0.975 = right - (2 * (s + s * excess t) - right')
      | otherwise = 0.5 * right - ((2 * s * excess t - (right' - 2 * rootRest t s)) - (0.5 * right - 2 * shortened s))
      where
        t = (1 - x) * 0.5
        s = narrow (sqrtDouble (widen t))
    right = 1.5707963705062866
    right' = -4.37113900018624283e-8
    excess = 0 +: 0.1666675248 +: 7.495297643e-2 +: 4.547037598e-2 +: 2.417951451e-2 +: const 4.21663088e-2

acosFloat x
  | abs x < 0.5 = rightAngle - (x - (rightAngle' - x * excess (x * x)))
  | x == 1 = 0
  | x < 0 = 2 * rightAngle - 2 * (s + (excess t * s - rightAngle'))
  | otherwise = 2 * (shortened s + (excess t * s + rootRest t s))
  where
    t = (1 - abs x) * 0.5
    s = narrow (sqrtDouble (widen t))
    excess z = above z / below z
    above = 0 +: 0.16666667163 +: -0.32556581497 +: 0.20121252537 +: -4.0055535734e-2 +: 7.9153501429e-4
      +: const 3.4793309169e-5
    below = 1 +: -2.4033949375 +: 2.0209457874 +: -0.68828397989 +: const 7.7038154006e-2

-- | What 'shortened' leaves out of the root of a number, given both.
rootRest :: Float -> Float -> Float
rootRest square root = (square - shortened root * shortened root) / (root + shortened root)

-- | Rounded down, and the rest.
rightAngle, rightAngle' :: Float
rightAngle = 1.5707962513
rightAngle' = 7.5497894159e-8

atanFloat = oddFunction positive
  where
    positive x
      | x < 0.4375 = x - shortfall x
      | x < 0.6875 = beyond 0.46364760399 5.012158244e-9 ((2 * x - 1) / (2 + x))
      | x < 1.1875 = beyond (0.5 * rightAngle) (0.5 * rightAngle') ((x - 1) / (x + 1))
      | x < 2.4375 = beyond 0.98279368877 3.447321717e-8 ((x - 1.5) / (1 + 1.5 * x))
      | x < 33554432 = beyond rightAngle rightAngle' (-1 / x)
      | otherwise = rightAngle + rightAngle'
    beyond known known' u = known - ((shortfall u - known') - u)
    shortfall u = let z = u * u; w = z * z in u * (z * one w + w * other w)
    one = 0.33333334327 +: 0.14285714924 +: 9.0908870101e-2 +: 6.6610731184e-2 +: 4.9768779427e-2
      +: const 1.6285819933e-2
    other = -0.20000000298 +: -0.11111110449 +: -7.6918758452e-2 +: -5.8335702866e-2 +: const (-3.6531571299e-2)
