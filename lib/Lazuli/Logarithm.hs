{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Logarithms of a Double. Each takes the nearest entry of a table, and corrects it by a short series.
module Lazuli.Logarithm (logDouble, preciseLog, tableLog) where

import Lazuli.Base
import Lazuli.Elementary
import Lazuli.Float
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Wide

-- | The logarithm of a number from a half to two, in a multiple of 2^-43 and the rest. It is too slow for any use but
-- a table.
tableLog :: Double -> Wide
tableLog x = Wide short (rounded (logarithm - wide short))
  where
    s = wide (x - 1) / exactSum x 1
    !z = s * s
    series n = if n > 41 then 0 else 1 / wide n + z * series (n + 2)
    logarithm = 0 + 2 * s * series 1
    short = scaleDouble (-43) (nearestWhole (scaleDouble 43 (rounded logarithm)))

-- | A number, and the 'tableLog' of its reciprocal.
data Reciprocal = Reciprocal !Double !Double !Double

-- | For each 128th of the Doubles from one number up to twice that, a number that the function picks near the
-- reciprocal of its middle. It also takes an item of the list.
reciprocalsFrom :: Double -> [b] -> (Double -> b -> Double) -> Items Reciprocal
reciprocalsFrom first list pick = tabulateWith 128 list $ \j item ->
  let c = pick (1 / lastPlaces (shiftLeft (2 * doubleToInt j + 1) 44) first) item
   in case tableLog c of Wide l l' -> Reciprocal c (0 - l) (0 - l')

-- | Writes a positive finite number as 2^k (1 + r) / c, by such a table. Gives k, r, the logarithm of 2^k / c as a
-- multiple of 2^-43, and the table's rest. Another rest is k times 'restOfLog2'.
logParts :: Double -> Items Reciprocal -> Double -> (Double -> Double -> Double -> Double -> a) -> a
{-# INLINE logParts #-}
logParts first table x finish = case indexItem table (andInt (shiftRight above 45) 127) of
  Box (Reciprocal c l l') ->
    let !r = fmaDouble (bitsToDouble (bits - shiftLeft k 52)) c (-1)
     in finish (intToDouble k) r (intToDouble k * 0.6931471805598903 + l) l'
  where
    !bits = if x < 1e-300 then doubleToBits (x * 4503599627370496) - shiftLeft 52 52 else doubleToBits x
    !above = bits - doubleToBits first
    !k = shiftRight above 52

restOfLog2 :: Double
restOfLog2 = 5.497923018708371e-14

-- | Each has eight bits, so that its product with a Double, less one, is exact.
shortReciprocals :: Items Reciprocal
{-# NOINLINE shortReciprocals #-}
shortReciprocals = reciprocalsFrom 0.7057290077209473 (replicate 128 ()) $ \c _ ->
  let steps = if c > 1 then 128 else 256 in nearestWhole (steps * c) / steps

-- | Of a positive finite number, with some 15 bits to spare, which a large exponent uses up.
preciseLog :: Double -> Wide
{-# INLINE preciseLog #-}
preciseLog x = logParts 0.7057290077209473 shortReciprocals x $ \k r whole l' ->
  let !(Wide a a') = orderedSum whole r
      !(Wide z z') = exactProduct (-0.5 * r) r
      !(Wide b b') = orderedSum a z
      terms first second rest = fmaDouble z rest (fmaDouble r second first)
      later = terms (-0.6666666666666679) 0.5000000000000007 $ terms 0.7999999995323976 (-0.6666666663487739) $
        fmaDouble r 1.0000415263675542 (-1.142909628459501)
   in orderedSum b (fmaDouble (r * z) later (fmaDouble k restOfLog2 l' + a' + z' + b'))

logDouble :: Double -> Double
logDouble x
  | x >= 0.9375 && x < 1.064697265625 = nearOne (x - 1)
  | x > 0 && x < infinity = byTable x
  | x == 0 = negate infinity
  | x < 0 = notANumber
  | otherwise = x

-- | log (1 + r). The second term is taken in two parts, of which the first is exact.
nearOne :: Double -> Double
nearOne r = high + fmaDouble cube later (fmaDouble (-0.5 * (r - short)) (short + r) ((r - high) + second))
  where
    short = fmaDouble r (-134217728) (fmaDouble r 134217728 r)
    second = -0.5 * (short * short)
    high = r + second
    cube = r * (r * r)
    later = terms 0.3333333333333352 (-0.24999999999998432) 0.19999999999320328 $
      terms (-0.16666666669929706) 0.14285715076560868 (-0.12499997863982555) $
        terms 0.11110712032936046 (-0.10000486757818193) 0.09181994006195467 (-0.08328363062289341)
    terms a b c rest = fmaDouble cube rest (fmaDouble (r * r) c (fmaDouble r b a))

byTable :: Double -> Double
{-# INLINE byTable #-}
byTable x = logParts 0.6875 centres x $ \k r whole _ ->
  let !(Wide high low) = orderedSum whole r
      later = fmaDouble (r * r) (fmaDouble r (-0.16667054827627667) 0.20000304511814496) $
        fmaDouble r (-0.2499999999622955) 0.33333333331825593
      early = fmaDouble (r * r) (-0.5000000000000001) (fmaDouble k restOfLog2 low)
   in high + fmaDouble (r * (r * r)) later early

-- | The logarithm of each is very nearly a multiple of 2^-43, so it needs no rest.
centres :: Items Reciprocal
{-# NOINLINE centres #-}
centres = reciprocalsFrom 0.6875 offsets (\c offset -> lastPlaces offset c)

-- | Only that number agrees with the C library's results: see journal/bugs/library/float-last-bit.md.
offsets :: [Int]
offsets =
  [ -23142382, -57643754, -234334839, -124664804, 19045012, -123323398, -501163255, 342479926, -234593306, 57421184
  , 513617488, -240891478, 85169741, 28659150, 284053799, 342563057, -68420459, -346144712, -90113766, -464022980
  , 285342708, -489548825, 376054848, 47397812, -423637851, -260988534, 336107021, 448241578, 154177355, 447893384
  , 241227555, -420636714, -218426730, -96876684, -205835218, -368178198, -345128710, -510284502, 481763731, 209336112
  , 429336310, 15489329, 442353177, -417834330, 73183371, 515232680, 507984536, 83787275, 330409952, 151596684
  , 377744204, 198302857, 214798271, -345957716, 356163107, 215510022, -229897960, -131709726, 215213618, -464519207
  , -332821996, 385780520, -400344786, 256208139, 478356527, 345720337, 128466877, 217515751, -162048343, 295127580
  , -235892775, -69369347, 93666841, -272860130, 91915174, 29018059, 258893229, 386009280, -241633007, 68399381
  , 386341370, 408940642, 65060217, -120872168, 189498853, -32395328, -49955913, 154042178, -346113480, 148348366
  , -396488327, -427431396, 107119491, -500798201, 212184347, 305888811, -330297730, -91422864, 6707636, 273897542
  , -512931067, -500150233, 485589437, -280752730, 106848032, 30953893, -291342514, -408884927, 149302919, -107851081
  , 225432558, 460497078, -452391632, -490679353, 508304210, 493208081, 336502878, 526975298, -457361038, -312310462
  , -365194252, -421357131, 362015322, 310793228, -441535439, -69145545, -528727990, 433364383
  ]
