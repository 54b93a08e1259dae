{-# LANGUAGE BangPatterns #-}

-- | Numbers at the start of a text.
module Data.Text.Read (Reader, decimal, hexadecimal, signed, rational, double) where

import Data.Char (digitToInt, isDigit, isHexDigit, ord)
import Data.Ratio ((%))
import Data.Text (Text)
import qualified Data.Text as Text

type Reader a = Text -> Either String (a, Text)

decimal, hexadecimal :: Integral a => Reader a
decimal text = numeral "digit" isDigit (\n c -> 10 * n + fromIntegral (ord c - ord '0')) text
hexadecimal text = numeral "hexadecimal digit" isHexDigit (\n c -> 16 * n + fromIntegral (digitToInt c)) digits
  where
    digits = if Text.unpack (Text.take 2 text) `elem` ["0x", "0X"] then Text.drop 2 text else text

numeral :: Num a => String -> (Char -> Bool) -> (a -> Char -> a) -> Reader a
{-# INLINE numeral #-}
numeral name isPart add text = case Text.span isPart text of
  (digits, rest)
    | Text.null digits -> Left ("input does not start with a " ++ name)
    | otherwise -> let !n = Text.foldl' add 0 digits in Right (n, rest)

signed :: Num a => Reader a -> Reader a
{-# INLINE signed #-}
signed unsigned text = case Text.uncons text of
  Just ('-', rest) -> fmap (\(n, after) -> (negate n, after)) (unsigned rest)
  Just ('+', rest) -> unsigned rest
  _ -> unsigned text

rational :: Fractional a => Reader a
rational = signed (real (\whole above below -> fromRational (fromInteger whole + above % below)))

double :: Reader Double
double = signed (real (\whole above below -> fromInteger whole + fromInteger above / fromInteger below))

-- | The function joins the whole part and a fraction.
real :: Fractional a => (Integer -> Integer -> Integer -> a) -> Reader a
real join text = do
  (whole, atPoint) <- decimal text
  let (fraction, atPower) = after "." decimal atPoint
      places = maybe 0 (Text.length . Text.takeWhile isDigit) (Text.stripPrefix (Text.singleton '.') atPoint)
      (power, rest) = after "eE" (signed decimal) atPower
      !n = (if places == 0 then fromInteger whole else join whole fraction (10 ^ places)) * 10 ^^ (power :: Int)
  return (n, rest)

-- | A number that follows one of some characters, or 0.
after :: Num a => [Char] -> Reader a -> Text -> (a, Text)
after marks number text = case Text.uncons text of
  Just (c, rest) | c `elem` marks, Right found <- number rest -> found
  _ -> (0, text)
