-- | Decimal numbers of any size, as parsers give them.
module Data.Scientific
  ( Scientific, scientific, coefficient, base10Exponent, normalize, isInteger, isFloating
  , toRealFloat, fromFloatDigits, floatingOrInteger
  ) where

import Control.DeepSeq (NFData (..), rwhnf)
import Data.Ratio (denominator, numerator, (%))
import Numeric (floatToDigits)

data Scientific = Scientific !Integer !Int

scientific :: Integer -> Int -> Scientific
scientific = Scientific

coefficient :: Scientific -> Integer
coefficient (Scientific c _) = c

base10Exponent :: Scientific -> Int
base10Exponent (Scientific _ e) = e

normalize :: Scientific -> Scientific
normalize (Scientific 0 _) = Scientific 0 0
normalize x@(Scientific c e) = case quotRem c 10 of
  (shorter, 0) -> normalize (Scientific shorter (e + 1))
  _ -> x

isInteger, isFloating :: Scientific -> Bool
isInteger x = base10Exponent (normalize x) >= 0
isFloating = not . isInteger

-- | The digits of its size, and the place of the point among them. Nothing here computes a power of a vast exponent.
digits :: Scientific -> (String, Int)
digits x = case normalize x of Scientific c e -> let text = show (abs c) in (text, length text + e)

toRealFloat :: RealFloat a => Scientific -> a
toRealFloat x@(Scientific c _)
  | c == 0 = 0
  | snd (digits x) > 5000 = fromInteger (signum c) / 0
  | snd (digits x) < -5000 = fromInteger (signum c) * 0
  | otherwise = fromRational (toRational x)

fromFloatDigits :: RealFloat a => a -> Scientific
fromFloatDigits x
  | x == 0 = 0
  | x < 0 = negate (fromFloatDigits (negate x))
  | (ds, point) <- floatToDigits 10 x = Scientific (foldl (\n d -> 10 * n + toInteger d) 0 ds) (point - length ds)

floatingOrInteger :: (RealFloat r, Integral i) => Scientific -> Either r i
floatingOrInteger x = if isInteger x then Right (truncate x) else Left (toRealFloat x)

instance NFData Scientific where
  rnf = rwhnf

instance Eq Scientific where
  a == b = compare a b == EQ

instance Ord Scientific where
  compare a b = case (compare (coefficient a) 0, compare (coefficient b) 0) of
    (GT, GT) -> compare (size a) (size b)
    (LT, LT) -> compare (size b) (size a)
    (x, y) -> compare x y
    where
      size x = case digits x of (text, point) -> (point, text)

instance Show Scientific where
  showsPrec precedence x
    | coefficient x < 0 = showParen (precedence > 6) (showChar '-' . shows (negate x))
    | point < 0 || point > 7 = showString (pointAfter 1 text) . showChar 'e' . shows (point - 1)
    | otherwise = showString (pointAfter point text)
    where
      (text, point) = digits x
      pointAfter n ds = orZero (take n (ds ++ repeat '0')) ++ "." ++ orZero (drop n ds)
      orZero ds = if null ds then "0" else ds

instance Num Scientific where
  Scientific a e + Scientific b f = let low = min e f in Scientific (a * 10 ^ (e - low) + b * 10 ^ (f - low)) low
  Scientific a e * Scientific b f = Scientific (a * b) (e + f)
  negate (Scientific c e) = Scientific (negate c) e
  abs (Scientific c e) = Scientific (abs c) e
  signum (Scientific c _) = Scientific (signum c) 0
  fromInteger n = Scientific n 0

instance Real Scientific where
  toRational (Scientific c e) = if e < 0 then c % 10 ^ negate e else fromInteger (c * 10 ^ e)

instance Fractional Scientific where
  a / b = fromRational (toRational a / toRational b)
  fromRational r = go (numerator r) (denominator r) 0
    where
      go n 1 e = Scientific n e
      go n d e = case gcd d 10 of
        1 -> error "Data.Scientific: this is a repeating decimal"
        common -> go (n * quot 10 common) (quot d common) (e - 1)

instance RealFrac Scientific where
  properFraction x@(Scientific c e)
    | e >= 0 = (fromInteger (c * 10 ^ e), 0)
    | snd (digits x) <= 0 = (0, x)
    | (whole, rest) <- quotRem c (10 ^ negate e) = (fromInteger whole, Scientific rest e)
