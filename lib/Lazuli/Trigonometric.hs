{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Sines and cosines of a Double. Each reduces its argument to a short interval and sums a series.
module Lazuli.Trigonometric
  ( sinDouble, cosDouble, halfPi, angleOf
  , Angle (..), rightAngles, reduceAngle, fixedBits, fixedHalfPi, Point (..), circlePoint
  ) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Float
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Wide

halfPi :: Wide
{-# INLINE halfPi #-}
halfPi = Wide 1.5707963267948966 6.123233995736766e-17

-- | A number of right angles, and a remainder of at most half of one.
data Angle = Angle !Int !Double !Double

-- | Gives about how many right angles there are in an angle below 2^27, and the angle less so many times the first 55
-- bits of one, which is exact.
rightAngles :: Double -> (Double -> Double -> a) -> a
{-# INLINE rightAngles #-}
rightAngles x finish = finish k (fmaDouble k 1.3909067564377153e-08 (fmaDouble k (-1.5707963407039642) x))
  where
    !k = fmaDouble x 0.6366197723675814 6755399441055744 - 6755399441055744

-- | Subtracts pi / 2 in parts. A small angle has the steps of the GNU C library, and a larger one is exact to 106 bits.
reduceAngle :: Double -> Angle
reduceAngle x
  | abs x < 105414336 = rightAngles x $ \k left ->
      let less part a = let !b = fmaDouble k part a in Wide b (fmaDouble k part (a - b))
          !(Wide r r') = less 4.97899623147991e-17 left
          !(Wide s s') = less 1.9034889620193266e-25 r
       in Angle (doubleToInt k) s (r' + s')
  | abs x < 1e12 =
      let !rough = nearestWhole (x * 0.6366197723675814)
          left = fmaDouble rough (-6.123233995736766e-17) (fmaDouble rough (-1.5707963267948966) x)
          !k = rough + nearestWhole (left * 0.6366197723675814)
          !(Wide p p') = exactProduct k (-6.123233995736766e-17)
          !(Wide r r') = exactSum (fmaDouble k (-1.5707963267948966) x) p
          !(Wide s s') = orderedSum r (r' + fmaDouble k 1.4973849048591698e-33 p')
       in Angle (doubleToInt k) s s'
  | isFinite x = reduceHuge x
  | otherwise = Angle 0 (x - x) 0

-- | Reduces in fixed point, with enough bits for the largest Double.
reduceHuge :: Double -> Angle
{-# NOINLINE reduceHuge #-}
reduceHuge x = case decodeDouble x of
  (m, e) ->
    let half = integerShift fixedHalfPi (negate 1)
        (turns, shifted) = (integerShift (Small m) (e + fixedBits) + half) `divMod` fixedHalfPi
        rest = shifted - half
        high = encodeDouble rest (negate fixedBits)
        taken = case decodeDouble high of (m', e') -> integerShift (Small m') (e' + fixedBits)
     in Angle (lowBits turns) high (encodeDouble (rest - taken) (negate fixedBits))

fixedBits :: Int
fixedBits = 1200

-- | By Machin's formula.
fixedHalfPi :: Integer
fixedHalfPi = 8 * arccot 5 - 2 * arccot 239
  where
    arccot :: Integer -> Integer
    arccot n = go 1 (integerShift 1 fixedBits `quot` n)
      where
        go k term = if term == 0 then 0 else term `quot` k - go (k + 2) (term `quot` (n * n))

-- | A sine and a cosine.
data Point = Point !Wide !Wide

-- | To all the bits of a 'Wide' for an angle below 1, and to 90 up to 1.4. It is too slow for any use but a table.
circlePoint :: Double -> Point
circlePoint x = Point (0 + wide x * series 2) (series 1)
  where
    series n = if n > 28 then 1 else 1 - exactProduct x x * series (n + 2) / wide (n * (n + 1))

-- | For j / 128.
points :: Items Point
{-# NOINLINE points #-}
points = tabulate 111 (\j -> circlePoint (j / 128))

-- | Gives the nearest point of the table to a positive angle, and how far the angle is beyond it.
nearPoint :: Double -> (Point -> Double -> Double) -> Double
{-# INLINE nearPoint #-}
nearPoint x finish = case indexItem points (doubleToInt j) of Box point -> finish point (x - j / 128)
  where
    !j = nearestWhole (128 * x)

-- | (sin d - d) / d^3 and (1 - cos d) / d^2, given the square of a d that is at most 1 / 256.
sineRest, cosineRest :: Double -> Double
sineRest z = fmaDouble z 8.333332142857223e-3 (-0.16666666666666488)
cosineRest z = fmaDouble z (fmaDouble z 1.3888887400793761e-3 (-4.166666666666644e-2)) 0.5

-- | Of a sum of at most 0.86 either way.
sine, cosine :: Double -> Double -> Double
sine r r'
  | r < 0 = negate (sine (negate r) (negate r'))
  | r < 0.126 = r + fmaDouble (fmaDouble series r (-0.5 * r')) (r * r) r'
  | otherwise = nearPoint r $ \(Point (Wide s s') (Wide c c')) d ->
      let rise = d + fmaDouble (d * (d * d)) (sineRest (d * d)) r'
          fall = fmaDouble d r' (d * d * cosineRest (d * d))
       in s + fmaDouble c rise (fmaDouble (negate s) fall (fmaDouble rise c' s'))
  where
    series = term (-0.16666666666666666) $ term 0.008333333333332329 $ term (-0.00019841269834414642) $
      term 2.755729806860771e-06 (-2.5022014848318398e-08)
    term a rest = fmaDouble (r * r) rest a
cosine r r'
  | r < 0 = cosine (negate r) (negate r')
  | otherwise = nearPoint r $ \(Point (Wide s s') (Wide c c')) beyond ->
      let d = beyond + r'
          rise = fmaDouble (d * (d * d)) (sineRest (d * d)) d
          fall = d * d * cosineRest (d * d)
       in c + fmaDouble (negate s) rise (fmaDouble (negate c) fall (fmaDouble (negate rise) s' c'))

-- | The sine of an angle that is so many right angles further on. The angle is not negative.
sineAfter :: Int -> Double -> Double
sineAfter extra x
  | x < 0.85546875 = if extra == 0 then sine x 0 else cosine x 0
  | x < 2.4262638092041016 = case halfPi of
      Wide right right'
        | extra == 0 -> cosine (right - x) right'
        | Wide r r' <- orderedSum (right - x) right' -> sine r r'
  | not (isFinite x) = notANumber
  | Angle turns r r' <- reduceAngle x =
      let size = if even (turns + extra) then sine r r' else cosine r r'
       in if andInt (turns + extra) 2 == 0 then size else negate size

sinDouble, cosDouble :: Double -> Double
sinDouble = oddFunction (sineAfter 0)
cosDouble x = sineAfter 1 (abs x)

-- | The angle that has this sine and cosine, from 0 to 1.4, for a table. Each step triples the bits that are right.
angleOf :: Wide -> Wide -> Wide
angleOf s c = case circlePoint rough of Point s' c' -> wide rough + (s * c' - c * s')
  where
    rough = step (step (step (step (rounded s))))
    step a = a + (rounded s * cosDouble a - rounded c * sinDouble a)
