{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Exponentials, logarithms and powers of a Float, each a short polynomial that is summed in a Double.
module Lazuli.FloatExponential (expFloat, logFloat, powFloat) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Exponential
import Lazuli.Float
import Lazuli.Logarithm
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Wide

-- | 2^(steps / 32 + r), for a whole number of steps and an r of at most half of one.
twoToThe :: Double -> Double -> Double
{-# INLINE twoToThe #-}
twoToThe steps r = case indexItem powersOfTwo (4 * andInt n 31) of
  Box (Power t _) -> scaleDouble (shiftRight n 5) t * cubic
  where
    !n = doubleToInt steps
    cubic = fmaDouble (fmaDouble 0.05550361559341535 r 0.2402284522445722) (r * r) (fmaDouble 0.6931471806916203 r 1)

expFloat :: Float -> Float
expFloat x
  | abs x < 110 = narrow (twoToThe steps (fmaDouble (widen x) 1.4426950408889634 (steps / (-32))))
  | otherwise = narrow (expDouble (widen x))
  where
    steps = nearestWhole (widen x * (32 * 1.4426950408889634))

-- | A number that is close to the reciprocal of another, and the logarithms of its own reciprocal to the bases e and 2.
data Centre = Centre !Double !Double !Double

-- | For each sixteenth of the Floats from 0.69921875 up to twice that.
centres :: Items Centre
{-# NOINLINE centres #-}
centres = tabulateWith 16 values $ \_ c ->
  let l = 0 - tableLog c in Centre c (rounded l) (rounded (l * Wide 1.4426950408889634 2.0355273740931033e-17))
  where
    values =
      [ 1.398907162146528, 1.3403141896637998, 1.286432210124115, 1.2367150214269895, 1.1906977166711752
      , 1.1479821020556429, 1.1082251448272158, 1.0711297413057381, 1.036437278977283, 1, 0.9492859795739057
      , 0.8951049428609004, 0.8476821620351103, 0.8050314851692001, 0.7664671008843108, 0.731428603316328
      ]

-- | Writes a positive finite number as 2^k (1 + r) / c, and gives k, r and the entry for c.
factored :: Double -> (Double -> Double -> Centre -> a) -> a
{-# INLINE factored #-}
factored x finish = case indexItem centres (andInt (shiftRight above 48) 15) of
  Box centre@(Centre c _ _) -> finish (intToDouble k) (fmaDouble (scaleDouble (negate k) x) c (-1)) centre
  where
    !above = doubleToBits x - doubleToBits 0.69921875
    !k = shiftRight above 52

logFloat :: Float -> Float
logFloat x
  | x > 0 && isFinite (widen x) = factored (widen x) $ \k r (Centre _ l _) ->
      let later = fmaDouble (-0.25089342214237154) (r * r) (fmaDouble 0.333456765744066 r (-0.4999997485802103))
       in narrow (fmaDouble later (r * r) (fmaDouble k 0.6931471805599453 l + r))
  | otherwise = narrow (logDouble (widen x))

powFloat :: Float -> Float -> Float
powFloat x y = narrow (powerBy positive (widen x) (widen y))
  where
    positive base times = factored base $ \k r (Centre _ _ l) ->
      let z = r * r
          first = fmaDouble 1.4426950408774342 r (l + k)
          early = fmaDouble (fmaDouble 0.480898481472577 r (-0.7213474675006291)) z first
          e = times * fmaDouble (fmaDouble 0.288457581109214 r (-0.36092606229713164)) (z * z) early
          steps = nearestWhole (32 * e)
       in if abs e < 160 then twoToThe steps (e - steps / 32) else if e > 0 then infinity else 0
