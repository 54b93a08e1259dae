{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The arctangent of a Double: by a series near zero, and then by a polynomial for each 256th. Beyond 1 it is a right
-- angle less that of the reciprocal.
module Lazuli.ArcTangent (atanDouble) where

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

atanDouble :: Double -> Double
atanDouble = oddFunction positive
  where
    !(Wide right right') = halfPi
    positive x
      | x < 0.0625 = fmaDouble (series (x * x)) (x * (x * x)) x
      | x < 1 = fromTable x id (\a z slope -> fmaDouble z slope a)
      | x < 16 = fromTable w (fmaDouble w short) (\a z slope -> (right - a) + fmaDouble (negate z) slope right')
      | x < 5805361265115136 =
          let r = right - w
              r' = (right' + ((right - r) - w)) - w * short
           in r + (r' - series (w * w) * (w * (w * w)))
      | otherwise = right
      where
        w = 1 / x
        short = case exactProduct w x of Wide p p' -> (1 - p) - p'

-- | (atan x - x) / x^3, given the square of an x that is at most 1 / 16.
series :: Double -> Double
series z = term (-0.3333333333333333) $ term 0.19999999999998855 $ term (-0.14285714283953163) $
  term 0.11111109821886427 $ term (-0.09090424391727987) 0.07601836584380736
  where
    term a rest = fmaDouble z rest a

-- | A point, and a polynomial in the distance from it, whose constant is very nearly a Double (Gal's accurate tables).
data Piece = Piece !Double !Double !Double !Double !Double !Double !Double

-- | Gives the angle at the nearest point, the distance from there after a correction, and the slope over that distance.
fromTable :: Double -> (Double -> Double) -> (Double -> Double -> Double -> Double) -> Double
{-# INLINE fromTable #-}
fromTable x correct finish = case indexItem pieces (doubleToInt (nearestWhole (256 * x)) - 16) of
  Box (Piece at a c1 c2 c3 c4 c5) ->
    let !z = correct (x - at)
        term c rest = fmaDouble z rest c
     in finish a z (term c1 $ term c2 $ term c3 $ term c4 c5)

-- | For what is nearest to (j + 16) / 256. Each has the least relative error over a slightly wider interval, whose ends
-- have seven decimal places.
pieces :: Items Piece
{-# NOINLINE pieces #-}
pieces = tabulateWith 241 offsets $ \j offset ->
  let low = max 16 (j + 15.5) / 256
      high = min 256 (j + 16.5) / 256
      at = lastPlaces offset ((low + high) / 2)
      end x margin = (nearestWhole (1e7 * x) + margin) / 1e7 - at
      terms = taylor at
      fitted = minimax 5 (map rounded (take 6 terms)) (end low (-100)) (end high 100) terms
      c k = rounded (fitted !! k)
   in Piece at (c 0) (c 1) (c 2) (c 3) (c 4) (c 5)

-- | The Taylor series about x.
taylor :: Double -> [Wide]
taylor x = from 1 (angleOf (wide x / hypotenuse) (1 / hypotenuse)) (1 / square)
  where
    square = 1 + exactProduct x x
    hypotenuse = wideSqrt square
    from k a b = a : from (k + 1) b (negate (exactProduct (2 * k) x * b + wide (k - 1) * a) / (square * wide (k + 1)))

-- | Each gives the one point with which the C library's results agree: see journal/bugs/library/float-last-bit.md.
offsets :: [Int]
offsets =
  [ 27478991950, -9769022248, -62906968847, -9893164382, -8498449492, -70711540522, -30614199000, 66778500438
  , 67566065615, -59159663745, -28216195214, 10252365975, 35975551153, 10415132346, -48541433910, 45795531744
  , -22639844386, -23910896216, 13744940819, -13520582639, -3275079283, -35000973022, -35937051990, 24116781406
  , 19851844378, 20939904417, -35792911651, 26661357758, -3571892351, 35506939617, -18813966266, 34627966096
  , 26114685377, 26026212375, 20725206390, -755888804, 24687734880, -34914653980, -2182097581, -6868618587, -27040196109
  , 31497712620, -32747390561, -27988650857, 35435617056, 3232666684, 14719068163, -24549740605, 12535943086
  , -14349793538, -13630864201, -3777843753, 15708806362, 8383339717, 15939544329, -1499291309, -12126496081
  , -13131517862, -8393953335, 7022815198, -6670556822, -7380583648, 15051413402, 13941051713, 5972299313, 14831521938
  , 3363893760, 1301795531, -10408733793, -217812641, 12491596678, -10989808240, -9813791149, -15628789278, -10299455534
  , -11014532269, -17445518364, -8278761158, -17548125062, 16937573048, -11778433972, 13535528043, 16283382137
  , 16800886741, -7688266657, 11451069645, 12357402090, 10555575147, 12681777388, -3128663626, 10869615278, 5530741892
  , -3501407519, 3270734110, 2809651584, -12742421267, 4027082627, 6547200248, -15361457217, 9474056713, -14314767879
  , 17406364772, -5622053632, -7818382101, -10566190142, -9355127360, -3356023182, -10181951473, -3438054035, 6732612974
  , 16325559336, 8595463129, -17810117976, -1504634680, 6912935254, -1035664933, -6336469508, 8866671653, -2357795372
  , -8202621394, 6429701996, -4336092315, 2946756209, -2362220153, -2478539902, -1366086815, -1173180848, 5557820993
  , 842034995, 3540666476, -8030125060, 1748227677, 3895283024, -3754202613, 8205802899, -956610232, -3325341971
  , -8586907189, 3989291005, 7751346224, -6279332780, 6900525122, 3463144424, -4004895225, -1042637955, -4813120461
  , -99137930, -4072308828, -6181286313, 6226705515, 2982085888, 4781973627, -6992499898, 5016254297, 8050648099
  , -6663526577, 4000410675, -1742353110, -8620719411, 1462962073, 5593126362, 5036837323, 2276753100, 2806397311
  , 3840084299, 8101525383, -8355791877, -364876566, 3976325733, 8603899371, 4616085101, -3660925750, -6164439178
  , -7387023301, -3504440919, 6832295173, -2517647214, 7602917938, 3175960127, 6652599485, -5538892016, 2252109795
  , -4045831505, 46378670, 3971983739, -766394340, 7936341222, 4378684439, 757156738, -8932293039, -447725485
  , 6146794036, -1232767973, 6934870339, -1096936129, -6540779058, 5770465464, 3716390217, 1997402656, 4602969672
  , -6506276807, -6622254812, 5900918456, 946612153, 3522158003, -7469252537, 6796536493, -6877151727, -2880365454
  , 3308738878, 3721615129, 1076065718, -3866079260, -4397580131, 8056794994, -4639816833, -364365331, -8921364302
  , -2407207468, -6216839556, -2404762877, -3955950685, -5758198132, 643251701, -7700702362, 1227705448, 2484255589
  , -3097956561, 940540319, 2799225723, 1511242336, -2802262760, -1107086336, 8165593693, -8733531941, -7279814093
  , 1165426478, -3326696656, 7154876601, -7622782262, 6686953904
  ]
