-- | Reading text that may be malformed, and writing instances of `Read`.
module Text.Read
  ( Read (..), ReadS, reads, read, readParen, lex, readMaybe, readEither
  , Lexeme (..), lexP, parens, readListDefault, readListPrecDefault, module Text.ParserCombinators.ReadPrec
  ) where

import Data.Char (digitToInt, isAlpha, isDigit, toLower)
import Lazuli.Read (Read (..), parens, parseWhole, readListDefault, readListPrecDefault, token)
import Text.ParserCombinators.ReadPrec

data Lexeme = Char Char | String String | Punc String | Ident String | Symbol String | Number Number | EOF
  deriving (Eq, Show)

-- | A radix and digits, or the digits on each side of the point and an exponent.
data Number = MkNumber Int [Int] | MkDecimal [Int] (Maybe [Int]) (Maybe Integer) deriving (Eq, Show)

instance Read Lexeme where
  readPrec = lexP

numeral :: String -> Number
numeral ('0' : 'x' : digits) = MkNumber 16 (map digitToInt digits)
numeral ('0' : 'o' : digits) = MkNumber 8 (map digitToInt digits)
numeral word = MkDecimal (leading word) (leading <$> after '.') (read . dropWhile (== '+') <$> after 'e')
  where
    leading = map digitToInt . takeWhile isDigit
    after mark = if mark `elem` word then Just (tail (dropWhile (/= mark) word)) else Nothing

lexP :: ReadPrec Lexeme
lexP = classify <$> token
  where
    classify [] = EOF
    classify word@(first : _)
      | first == '\'' = Char (read word)
      | first == '"' = String (read word)
      | isDigit first = Number (numeral (map toLower word))
      | isAlpha first || first == '_' = Ident word
      | first `elem` ",;()[]{}`" || word `elem` words ".. :: = \\ | <- -> @ ~ =>" = Punc word
      | otherwise = Symbol word

readMaybe :: Read a => String -> Maybe a
readMaybe text = either (const Nothing) Just (parseWhole text)

readEither :: Read a => String -> Either String a
readEither text = either (Left . ("Prelude.read: " ++)) Right (parseWhole text)
