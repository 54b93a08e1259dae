-- | Exact fractions.
module Data.Ratio (Ratio, Rational, (%), numerator, denominator, approxRational) where

import Lazuli.Ratio
import Lazuli.Real (Ratio (..))

-- | The simplest fraction within the given distance. It ends for a ratio that has wrapped round too, with GHC's answer.
approxRational :: RealFrac a => a -> a -> Rational
approxRational x tolerance = if right < left then between right left else between left right
  where
    left = toRational x - toRational tolerance
    right = toRational x + toRational tolerance
    between low high
      | low == high = low
      | low > 0 = simplest low high
      | high < 0 = negate (simplest (negate high) (negate low))
      | otherwise = 0

-- | Follows the continued fractions of two positive numbers for as long as they agree.
simplest :: Rational -> Rational -> Rational
simplest (a :% b) (c :% d)
  | a == whole * b = fromInteger whole
  | c `quot` d /= whole = fromInteger (whole + 1)
  | otherwise = case simplest (d :% (c - whole * d)) (b :% (a - whole * b)) of p :% q -> (whole * p + q) :% p
  where
    whole = a `quot` b
