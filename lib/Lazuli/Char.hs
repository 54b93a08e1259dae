{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The tests on characters that the Prelude needs, and its functions on lines and words.
-- ASCII is decided inline, and the rest by the number of its Unicode general category.
module Lazuli.Char where

import Lazuli.Base
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text

between :: Char -> Char -> Char -> Bool
{-# INLINE between #-}
between low high c = leUnsigned (ord c - ord low) (ord high - ord low)

inCategories :: Int -> Int -> Char -> Bool
{-# INLINE inCategories #-}
inCategories low high c = leUnsigned (charCategory c - low) (high - low)

isAscii, isAsciiLower, isAsciiUpper, isDigit, isOctDigit, isHexDigit :: Char -> Bool
isAscii c = ord c < 0x80
isAsciiLower c = between 'a' 'z' c
isAsciiUpper c = between 'A' 'Z' c
isDigit c = between '0' '9' c
isOctDigit c = between '0' '7' c
isHexDigit c = isDigit c || between 'a' 'f' c || between 'A' 'F' c

isSpace, isAlpha, isAlphaNum :: Char -> Bool
isSpace c = if isAscii c then c == ' ' || between '\t' '\r' c else inCategories 22 22 c
isAlpha c = if isAscii c then isAsciiLower c || isAsciiUpper c else inCategories 0 4 c
isAlphaNum c = if isAscii c then isAlpha c || isDigit c else inCategories 0 4 c || inCategories 8 10 c

digitToInt :: Located => Char -> Int
digitToInt c
  | isDigit c = ord c - ord '0'
  | between 'a' 'f' c = ord c - ord 'a' + 10
  | between 'A' 'F' c = ord c - ord 'A' + 10
  | otherwise = error ("Char.digitToInt: not a digit: " ++ [c])

intToDigit :: Located => Int -> Char
intToDigit n
  | ltUnsigned n 10 = unsafeChr (ord '0' + n)
  | ltUnsigned n 16 = unsafeChr (ord 'a' + n - 10)
  | otherwise = error "Char.intToDigit: not a digit"

-- | The names of the characters from 0 to 32, as escapes spell them.
controlNames :: [String]
controlNames =
  words
    "NUL SOH STX ETX EOT ENQ ACK BEL BS HT LF VT FF CR SO SI \
    \DLE DC1 DC2 DC3 DC4 NAK SYN ETB CAN EM SUB ESC FS GS RS US SP"

-- | The letters that stand for the characters from 7 to 13.
escapeLetters :: String
escapeLetters = "abtnvfr"

-- | The piece before the first separator, and then what a function makes of the text after it.
piece :: (Char -> Bool) -> (String -> [String]) -> String -> [String]
{-# INLINE piece #-}
piece separates later text = let (front, others) = go text in front : others
  where
    go [] = ([], [])
    go (c : rest)
      | separates c = ([], later rest)
      | otherwise = let (front, others) = go rest in (c : front, others)

lines, words :: String -> [String]
lines [] = []
lines text = piece (== '\n') lines text
words text = case dropWhile isSpace text of
  [] -> []
  start -> piece isSpace words start

unlines :: [String] -> String
unlines [] = []
unlines (line : others) = line ++ '\n' : unlines others

unwords :: [String] -> String
unwords [] = []
unwords (first : others) = first ++ concatMap (' ' :) others
