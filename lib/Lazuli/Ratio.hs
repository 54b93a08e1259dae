{-# LANGUAGE NoImplicitPrelude #-}

-- | Arithmetic on ratios.
module Lazuli.Ratio where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Real
import Lazuli.Text

infixl 7 %

(%) :: (Located, Integral a) => a -> a -> Ratio a
n % d = if d == 0 then zeroDenominator else lowestTerms (n * signum d) (abs d)

-- | The denominator is not negative.
lowestTerms :: Integral a => a -> a -> Ratio a
lowestTerms n d
  | d == 0 = zeroDenominator
  | otherwise = let common = gcd n d in (n `quot` common) :% (d `quot` common)

zeroDenominator :: Located => a
{-# NOINLINE zeroDenominator #-}
zeroDenominator = error "Ratio has zero denominator"

numerator, denominator :: Ratio a -> a
numerator (n :% _) = n
denominator (_ :% d) = d

instance Eq a => Eq (Ratio a) where
  (a :% b) == (c :% d) = a == c && b == d

instance Integral a => Ord (Ratio a) where
  (a :% b) <= (c :% d) = a * d <= c * b
  (a :% b) < (c :% d) = a * d < c * b

instance Integral a => Num (Ratio a) where
  (a :% b) + (c :% d) = lowestTerms (a * d + c * b) (b * d)
  (a :% b) - (c :% d) = lowestTerms (a * d - c * b) (b * d)
  (a :% b) * (c :% d) = lowestTerms (a * c) (b * d)
  negate (a :% b) = negate a :% b
  abs (a :% b) = abs a :% b
  signum (a :% _) = signum a :% 1
  fromInteger n = fromInteger n :% 1
  settle = seq

instance Integral a => Fractional (Ratio a) where
  (a :% b) / (c :% d) = (a * d) % (b * c)
  recip (a :% b) = if a == 0 then zeroDenominator else (b * signum a) :% abs a
  fromRational (n :% d) = fromInteger n % fromInteger d

instance Integral a => Real (Ratio a) where
  toRational (a :% b) = toInteger a :% toInteger b

instance Integral a => RealFrac (Ratio a) where
  properFraction (a :% b) = case quotRem a b of (q, r) -> (fromIntegral q, r :% b)

  -- These comparisons are GHC's, which matters once a bounded type has wrapped round.
  round x = case properFraction x of
    (whole, part) -> case compare (abs part) 0.5 of
      LT -> whole
      EQ | even whole -> whole
      _ -> whole + (if x < 0 then -1 else 1)

instance Integral a => Enum (Ratio a) where
  succ x = x + 1
  pred x = x - 1
  toEnum n = fromInt n :% 1
  fromEnum = truncate
  enumFrom a = fractionalFrom a
  enumFromThen a b = fractionalFromThen a b
  enumFromTo a z = fractionalFromTo a z
  enumFromThenTo a b z = fractionalFromThenTo a b z
