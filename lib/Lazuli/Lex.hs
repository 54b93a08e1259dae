{-# LANGUAGE NoImplicitPrelude #-}

-- | Haskell's lexemes, for 'lex' and the instances of Read. A scanner gives what it found and the rest.
module Lazuli.Lex
  (ReadS, Numeral (..), lex, isPunctuationMark, lexLitChar, readLitChar, scanNumeral, scanChar, scanString) where

import Lazuli.Base
import Lazuli.Char
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.ReadP (ReadS)
import Lazuli.Text

-- | A whole number, or one with a point or an exponent: digits and the power of ten that scales them.
data Numeral = Whole !Integer | Scaled !Integer !Integer

lex :: ReadS String
lex input = case dropWhile isSpace input of
  [] -> [([], [])]
  text@(c : rest)
    | c == '\'' -> quotedSpelling scanChar c rest
    | c == '"' -> quotedSpelling scanString c rest
    | isDigit c -> [(numeralSpelling text, after) | (_, after) <- scanNumeral text]
    | isPunctuationMark c -> [([c], rest)]
    | isAlpha c || c == '_' -> [span (\d -> isAlphaNum d || d == '_' || d == '\'') text]
    | isOperatorChar c -> [span isOperatorChar text]
    | otherwise -> []

isPunctuationMark :: Char -> Bool
{-# NOINLINE isPunctuationMark #-}
isPunctuationMark c = c `elem` ",;()[]{}`"

isOperatorChar :: Char -> Bool
isOperatorChar c
  | isAscii c = c `elem` "!#$%&*+./<=>?@\\^|-~:"
  | otherwise = inCategories 11 12 c || inCategories 17 21 c

-- | Up to the closing quote, if the scanner accepts that much.
quotedSpelling :: ReadS a -> Char -> ReadS String
quotedSpelling scan quote body = [(quote : go body, rest) | (_, rest) <- scan (quote : body)]
  where
    go ('\\' : '^' : c : rest) = '\\' : '^' : c : go rest
    go ('\\' : c : rest) = '\\' : c : if isSpace c then gap rest else go rest
    go (c : rest) | c /= quote = c : go rest
    go _ = [quote]
    gap (c : rest) = c : if c == '\\' then go rest else gap rest
    gap [] = []

-- | The numeral that starts the text. This looks no further than 'scanNumeral'.
numeralSpelling :: String -> String
numeralSpelling ('0' : letter : text)
  | letter == 'x' || letter == 'X', found@(_ : _) <- takeWhile isHexDigit text = '0' : letter : found
  | letter == 'o' || letter == 'O', found@(_ : _) <- takeWhile isOctDigit text = '0' : letter : found
numeralSpelling text = digits fraction text
  where
    digits next rest = case span isDigit rest of (found, after) -> found ++ next after
    fraction ('.' : rest@(d : _)) | isDigit d = '.' : digits power rest
    fraction rest = power rest
    power rest = case (scanExponent rest, rest) of
      ([_], e : first : others) -> e : first : takeWhile isDigit others
      _ -> []

-- | The characters that a scanner consumes.
spelling :: ReadS a -> ReadS String
spelling scan text = [(measure 32, rest) | (_, rest) <- scan text]
  where
    -- Scans ever longer prefixes, since the whole text may be long or endless. No scanner looks three ahead.
    measure :: Int -> String
    measure limit = case scan prefix of
      [(_, rest)] | length rest > 3 || length prefix < limit -> take (length prefix - length rest) prefix
      _ -> measure (2 * limit)
      where
        prefix = take limit text

scanNumeral :: ReadS Numeral
scanNumeral ('0' : letter : text)
  | letter == 'x' || letter == 'X', [(n, rest)] <- scanDigits 16 isHexDigit text = [(Whole n, rest)]
  | letter == 'o' || letter == 'O', [(n, rest)] <- scanDigits 8 isOctDigit text = [(Whole n, rest)]
scanNumeral text = case scanDigits 10 isDigit text of
  [(_, '.' : rest@(d : _))] | isDigit d ->
    let (fraction, after) = span isDigit rest
        digits = digitsValue 10 (takeWhile isDigit text ++ fraction)
        places = Small (length fraction)
     in case scanExponent after of
          [(e, end)] -> [(Scaled digits (e - places), end)]
          _ -> [(Scaled digits (negate places), after)]
  [(whole, rest)] -> case scanExponent rest of
    [(e, end)] -> [(Scaled whole e, end)]
    _ -> [(Whole whole, rest)]
  _ -> []

scanExponent :: ReadS Integer
scanExponent (e : text) | e == 'e' || e == 'E' = case text of
  '-' : digits -> [(negate n, rest) | (n, rest) <- scanDigits 10 isDigit digits]
  '+' : digits -> scanDigits 10 isDigit digits
  _ -> scanDigits 10 isDigit text
scanExponent _ = []

scanDigits :: Int -> (Char -> Bool) -> ReadS Integer
{-# INLINE scanDigits #-}
scanDigits radix valid text = case text of
  d : _ | valid d -> go 0 text
  _ -> []
  where
    go n (d : rest)
      | valid d && n < shiftLeft 1 58 = go (n * radix + digitToInt d) rest
      | valid d = [(digitsValue radix (takeWhile valid text), dropWhile valid rest)]
    go n rest = [(Small n, rest)]

digitsValue :: Int -> String -> Integer
digitsValue radix digits
  | radix == 10 = readInteger (packString digits)
  | otherwise = foldl' (\n d -> n * Small radix + Small (digitToInt d)) 0 digits

-- | A character in single quotes.
scanChar :: ReadS Char
scanChar ('\'' : text@(first : _)) | first /= '\'' = [(c, rest) | (c, '\'' : rest) <- readLitChar text]
scanChar _ = []

-- | A string in double quotes.
scanString :: ReadS String
scanString ('"' : body) = go [] body
  where
    go reversed ('"' : rest) = [(reverse reversed, rest)]
    go reversed ('\\' : '&' : rest) = go reversed rest
    go reversed ('\\' : gap : text) | isSpace gap = case dropWhile isSpace text of
      '\\' : rest -> go reversed rest
      _ -> []
    go reversed text = case readLitChar text of
      [(c, rest)] -> go (c : reversed) rest
      _ -> []
scanString _ = []

lexLitChar :: ReadS String
lexLitChar (c : rest) | c /= '\\' = [([c], skipEmpty rest)]
lexLitChar text = [(withoutEmpty spelt, rest) | (spelt, rest) <- spelling readLitChar text]
  where
    withoutEmpty (c : others) = c : if null (skipEmpty others) then [] else withoutEmpty others
    withoutEmpty [] = []

-- | A character or an escape, and any empty escapes after it.
readLitChar :: ReadS Char
readLitChar [] = []
readLitChar ('\\' : text) = [(c, skipEmpty rest) | (c, rest) <- scanEscape text]
readLitChar (c : rest) = [(c, skipEmpty rest)]

skipEmpty :: String -> String
skipEmpty ('\\' : '&' : rest) = skipEmpty rest
skipEmpty rest = rest

scanEscape :: ReadS Char
scanEscape [] = []
scanEscape text@(c : rest)
  | c `elem` "\\\"'" = [(c, rest)]
  | Just code <- lookup c (zip escapeLetters (iterate (+ 1) 7)) = [(unsafeChr code, rest)]
  | c == '^', d : after <- rest, between '@' '_' d = [(unsafeChr (ord d - ord '@'), after)]
  | c == 'x' || c == 'X' = numeric (scanDigits 16 isHexDigit rest)
  | c == 'o' || c == 'O' = numeric (scanDigits 8 isOctDigit rest)
  | isDigit c = numeric (scanDigits 10 isDigit text)
  | otherwise =
      take 1 [(unsafeChr code, drop (length name) text) | (name, code) <- names, take (length name) text == name]
  where
    numeric found = [(unsafeChr code, after) | (Small code, after) <- found, code <= 0x10ffff]
    -- SOH comes before SO, so the longer name wins.
    names = ("DEL", 127) : zip controlNames (iterate (+ 1) 0)
