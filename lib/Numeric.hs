-- | Showing and reading numbers in other bases and formats.
module Numeric
  ( -- * Showing
    showSigned, showIntAtBase, showInt, showHex, showOct
  , showEFloat, showFFloat, showGFloat, showFFloatAlt, showGFloatAlt, showFloat, floatToDigits
    -- * Reading
  , readSigned, readInt, readDec, readOct, readHex, readFloat, lexDigits
    -- * Miscellaneous
  , fromRat, Floating (..)
  ) where

import Data.Char (digitToInt, intToDigit, isDigit, isHexDigit, isOctDigit, isSpace)
import Data.List (foldl')
import Lazuli.Lex (Numeral (..), scanNumeral)
import Lazuli.ShowFloat (decimalDigits, exactDigits)

showSigned :: Real a => (a -> ShowS) -> Int -> a -> ShowS
showSigned positive precedence x
  | x < 0 = showParen (precedence > 6) (showChar '-' . positive (negate x))
  | otherwise = positive x

showIntAtBase :: (Integral a, Show a) => a -> (Int -> Char) -> a -> ShowS
showIntAtBase base digit n
  | base <= 1 = error ("Numeric.showIntAtBase: applied to unsupported base " ++ show base)
  | otherwise = showDigits base digit n

showDigits :: Integral a => a -> (Int -> Char) -> a -> ShowS
showDigits base digit n rest
  | n < 0 = error "Numeric: cannot show a negative number"
  | high == 0 = shown
  | otherwise = showDigits base digit high shown
  where
    (high, low) = n `quotRem` base
    shown = digit (fromIntegral low) : rest

showInt :: Integral a => a -> ShowS
showInt = showDigits 10 intToDigit

showHex, showOct :: (Integral a, Show a) => a -> ShowS
showHex = showDigits 16 intToDigit
showOct = showDigits 8 intToDigit

-- | Digits d1 d2 ... and an exponent e, for 0.d1d2... * base^e.
floatToDigits :: RealFloat a => Integer -> a -> ([Int], Int)
floatToDigits _ 0 = ([0], 0)
floatToDigits base x
  | base < 2 || not (x > 0) = error "Numeric.floatToDigits: the base is below 2, or the number is negative or NaN"
  | base == 10 = decimalDigits x
  | otherwise = exactDigits base estimate x
  where
    -- As in GHC, it can be too large, and the first digit is then 0.
    estimate m e = ceiling ((log (fromInteger (m + 1)) + fromIntegral e * log 2) / log (fromInteger base :: Float))

showEFloat, showFFloat, showGFloat, showFFloatAlt, showGFloatAlt :: RealFloat a => Maybe Int -> a -> ShowS
showEFloat places = showWith (scientific places)
showFFloat places = showWith (fixed False places)
showGFloat places = showWith (general False places)
showFFloatAlt places = showWith (fixed True places)
showGFloatAlt places = showWith (general True places)

showFloat :: RealFloat a => a -> ShowS
showFloat = showGFloat Nothing

type Layout = [Int] -> Int -> String

showWith :: RealFloat a => Layout -> a -> ShowS
showWith layout x
  | isNaN x = showString "NaN"
  | x < 0 || isNegativeZero x = showChar '-' . showWith layout (negate x)
  | isInfinite x = showString "Infinity"
  | otherwise = showString (uncurry layout (if x == 0 then ([0], 0) else decimalDigits x))

-- | The first so many digits as a number, rounded half to even.
rounded :: Int -> [Int] -> Integer
rounded count digits
  | count < 0 = 0
  | otherwise = case compare (dropZeros rest) [5] of
      GT -> kept + 1
      EQ | odd kept -> kept + 1
      _ -> kept
  where
    (front, rest) = splitAt count digits
    kept = foldl' (\n d -> 10 * n + toInteger d) 0 front * 10 ^ (count - length front)
    dropZeros = reverse . dropWhile (== 0) . reverse

general, fixed :: Bool -> Maybe Int -> Layout
general keepsPoint places digits e
  | e < 0 || e > 7 = scientific places digits e
  | otherwise = fixed keepsPoint places digits e
fixed keepsPoint places digits e = whole ++ (if count > 0 || keepsPoint then '.' : fraction else "")
  where
    count = maybe (max 1 (length digits - e)) (max 0) places
    shown = show (rounded (e + count) digits)
    padded = replicate (count + 1 - length shown) '0' ++ shown
    (whole, fraction) = splitAt (length padded - count) padded

scientific :: Maybe Int -> Layout
scientific places digits e = take 1 shown ++ fraction ++ 'e' : show power
  where
    count = maybe (max 1 (length digits - 1)) (max 0) places
    shown = show (rounded (count + 1) digits)
    fraction = if count > 0 then '.' : take count (drop 1 shown ++ repeat '0') else ""
    power = if digits == [0] then 0 else e - 1 + length shown - (count + 1)

readSigned :: Real a => ReadS a -> ReadS a
readSigned positive = readParen False (\text -> unsigned text ++ negative text)
  where
    unsigned text = [(n, rest) | (word, rest) <- lex text, (n, "") <- positive word]
    negative text = [(negate n, rest) | ("-", after) <- lex text, (n, rest) <- unsigned after]

readInt :: Num a => a -> (Char -> Bool) -> (Char -> Int) -> ReadS a
readInt base isOfBase value text = case span isOfBase text of
  ([], _) -> []
  (digits, rest) -> [(foldl' (\n c -> n * base + fromIntegral (value c)) 0 digits, rest)]

readDec, readOct, readHex :: (Eq a, Num a) => ReadS a
readDec = readInt 10 isDigit digitToInt
readOct = readInt 8 isOctDigit digitToInt
readHex = readInt 16 isHexDigit digitToInt

readFloat :: RealFrac a => ReadS a
readFloat text = [(value numeral, rest) | (numeral, rest) <- scanNumeral (dropWhile isSpace text)]
  where
    value (Whole n) = fromRational (fromInteger n)
    value (Scaled n power) = fromRational (fromInteger n * 10 ^^ power)

lexDigits :: ReadS String
lexDigits text = [found | found@(_ : _, _) <- [span isDigit text]]

fromRat :: RealFloat a => Rational -> a
fromRat = fromRational
