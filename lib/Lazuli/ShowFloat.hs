{-# LANGUAGE NoImplicitPrelude #-}

-- | Shows Double and Float with the same digits as GHC.
--
-- The runtime's shortest digits differ from GHC's in two cases: GHC never picks a number that is exactly halfway
-- to a neighbour, and it breaks a tie in the last digit upwards. Numbers that could meet either use 'exactDigits'.
module Lazuli.ShowFloat (decimalDigits, exactDigits) where

import Lazuli.Base
import Lazuli.Char
import Lazuli.Floating
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Show
import Lazuli.Text

-- | Digits d1 d2 ... and an exponent e, for the number d1.d2... * 10^e.
type Decimal = (String, Int)

instance Show Double where
  showsPrec = showFloating doubleDigits

instance Show Float where
  showsPrec = showFloating floatDigitBytes

showFloating :: RealFloat a => (a -> Bytes) -> Int -> a -> ShowS
{-# NOINLINE showFloating #-}
showFloating shortest precedence x
  | x < 0 || isNegativeZero x = showParen (precedence > 6) (showChar '-' . showFloating shortest 0 (negate x))
  | isNaN x = showString "NaN"
  | isInfinite x = showString "Infinity"
  | x == 0 = showString "0.0"
  | mayDiffer = case decimalDigits x of (digits, place) -> layOut (map intToDigit digits, place - 1)
  | otherwise = layOut quick
  where
    quick = parseDigits (unpackString (shortest x))
    (m, e) = decodeFloat x
    fractionBits = negate e - trailingZeros (lowBits m)
    mayDiffer = e > 0 || isDenormalized x || (fractionBits <= 30 && 4 * length (fst quick) > floatDigits x)

-- | From text such as "1.25e+02".
parseDigits :: String -> Decimal
parseDigits text = (filter isDigit mantissa, if '-' `elem` scale then negate size else size)
  where
    (mantissa, scale) = break (== 'e') text
    size = foldl' (\n c -> 10 * n + digitToInt c) 0 (filter isDigit scale)

layOut :: Decimal -> ShowS
layOut (digits, e) rest
  | e == -1 = '0' : '.' : showString digits rest
  | e >= 0 && e < 7 = pointAfter e digits rest
  | otherwise = pointAfter 0 digits ('e' : shows e rest)
  where
    pointAfter :: Int -> String -> ShowS
    pointAfter n [] more = pointAfter n "0" more
    pointAfter 0 (d : ds) more = d : '.' : if null ds then '0' : more else showString ds more
    pointAfter n (d : ds) more = d : pointAfter (n - 1) ds more

decimalDigits :: RealFloat a => a -> ([Int], Int)
decimalDigits = exactDigits 10 (\m e -> (integerLog2 m + e) * 30103 `div` 100000 - 1)

-- | Generates digits until they lie strictly between the midpoints to the two neighbours. They stand for
-- 0.d1d2... * base^k. The function gives the least k to try, from the mantissa and the exponent.
exactDigits :: RealFloat a => Integer -> (Integer -> Int -> Int) -> a -> ([Int], Int)
exactDigits base estimate x = (map lowBits (generate (4 * m * up) (above * up) (below * up)), place)
  where
    least = fst (floatRange x) - floatDigits x
    (m, e) = case decodeFloat x of
      (n, k) -> if k < least then (integerShift n (k - least), least) else (n, k)

    -- The number and its distances to the midpoints, in units of 2^(e - 2).
    above = 2
    below = if e > least && m == integerShift 1 (floatDigits x - 1) then 1 else 2

    -- One unit is up / down of base^k.
    upAt k = integerShift (base ^ max 0 (negate k)) (max 0 (e - 2))
    downAt k = integerShift (base ^ max 0 k) (max 0 (2 - e))
    place = until (\k -> (4 * m + above) * upAt k <= downAt k) (+ 1) (estimate m e)
    up = upAt place
    down = downAt place

    generate value high low
      | nearBelow && nearAbove = [if 2 * rest < down then d else d + 1]
      | nearBelow = [d]
      | nearAbove = [d + 1]
      | otherwise = d : generate rest (base * high) (base * low)
      where
        (d, rest) = (base * value) `quotRem` down
        nearBelow = rest < base * low
        nearAbove = rest + base * high > down
