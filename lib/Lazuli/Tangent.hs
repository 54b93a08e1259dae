{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The tangent of a Double, from the nearest entry of a table.
module Lazuli.Tangent (tanDouble) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Float
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Trigonometric
import Lazuli.Wide

tanDouble :: Double -> Double
tanDouble = oddFunction $ \x -> case reduced x of
  Angle turns r r'
    | r < 0 -> negate (tangent (odd turns) (negate r) (negate r'))
    | otherwise -> tangent (odd turns) r r'

-- | A small angle is reduced by fewer digits of pi, which shows beside the zeros and the poles.
reduced :: Double -> Angle
reduced x
  | x <= 0.7869997024536133 = Angle 0 x 0
  | x <= 25 = rightAngles x $ \k left ->
      let !r = fmaDouble k lastPart left in Angle (doubleToInt k) r (fmaDouble k lastPart (left - r))
  | Angle turns r r' <- reduceAngle x, Wide s s' <- orderedSum r r' = Angle turns s s'
  where
    lastPart = 4.9789962505147994e-17

-- | Of a sum of up to about half a right angle, or of one that is a right angle further on.
tangent :: Bool -> Double -> Double -> Double
tangent turned r r'
  | r > 0.060799986124038696 = case indexItem knots (doubleToInt (256 * r - 15.5)) of
      Box (Knot at t cot) ->
        let z = (r - at) + r'
            step = fmaDouble (z * (z * z)) (fmaDouble (z * z) 0.13333354920669913 0.3333333333332254) z
         in if turned then step * (t + cot) / (t + step) - cot else t + step * (t + cot) / (cot - step)
  | turned = negate (rounded (1 / orderedSum r (fmaDouble (r * square) series r')))
  | r' == 0 = fmaDouble (r * square) series r
  | otherwise = r + fmaDouble (r * square) series r'
  where
    square = r * r
    series = term 0.3333333333333333 $ term 0.1333333333332673 $ term 0.05396825411095433 $
      term 0.021869380598167253 0.008896546349534924
    term a rest = fmaDouble square rest a

-- | An angle, with its tangent and cotangent, both of which are very nearly Doubles (Gal's accurate tables).
data Knot = Knot !Double !Double !Double

-- | For an angle close to (j + 16) / 256.
knots :: Items Knot
{-# NOINLINE knots #-}
knots = tabulateWith 186 offsets $ \j offset ->
  let at = lastPlaces offset ((j + 16) / 256)
   in case circlePoint at of Point s c -> Knot at (rounded (s / c)) (rounded (c / s))

-- | Only that angle agrees with the C library's results: see journal/bugs/library/float-last-bit.md.
offsets :: [Int]
offsets =
  [ 508665184, 454717456, 621142864, -52673966, -469793633, -305571569, 15631351, -351933887, -603646473, -477833301
  , -461167801, 658850019, -21025125, 592613445, -663574487, -13485180, 216502677, -297735912, 213946877, 228144801
  , -312528504, 99641937, -29543522, -309818001, 46793997, -229433508, 326584722, -304231635, -199669344, -130755679
  , -40827158, 258251343, -284771368, 35414836, -208861354, 273611937, 155286320, -350477332, -82371565, 179979454
  , 289221182, -190971698, 100012459, 343297259, 347925110, -42363459, 214127670, 30530099, 101454770, 59266194
  , 86989331, 45751029, -144293183, 53871344, -16967149, -149408163, -16769536, -29205910, 94290395, 905345, -65155797
  , -155134816, 112289683, 120950691, -63235889, 905896, -72075501, -82756620, -135231543, 143341588, -137012890
  , 146744464, 167413055, 123297738, 51808218, -171388958, -132255183, -93243298, 38444075, 48980664, 88756945
  , -113639261, -69430847, -154003994, 49755375, 82770100, 69125994, 134499911, 33039195, -74682616, -79862815
  , -168534968, 84456268, 176451852, -158144040, 42004813, 1122769, -17407318, 159668248, -83586113, -44919265
  , -31254108, -95558250, -26043799, 165046274, -81717673, 171902602, 28160096, -10744575, -113418292, -99757681
  , -46489830, -62385152, -11306900, -18677321, 7222975, -43996605, 58155752, -14915295, -16313013, 50126244, 30282048
  , 80802645, 16452746, 40833203, -49710856, -40598517, -69591391, -57109197, 19631398, 83154607, -54494246, 70096441
  , 62794144, -89579758, -24622959, -24701653, -4085983, -9395342, 70707254, -54618559, -4794678, 76763116, 66441087
  , 86510297, 77527909, 3525814, 53765911, 50341237, 89912193, 80613603, 23879905, -6918390, 7792363, 64040251
  , -51905907, 53589098, -65764210, -75705451, 904256, 49271548, -21493622, 15976966, -23149836, 64239974, -88705149
  , -55156855, -61470295, -61935738, 5085363, -65712011, 77120003, -14789066, 36099162, 38839722, 75692078, 33882174
  , -67529711, 38331299, 21348695, 36057529, 73365544, -3766577, -41532218, -28411593, 70591775
  ]
