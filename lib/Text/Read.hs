-- | Reading text that may be malformed, and writing instances of `Read`.
module Text.Read
  ( Read (..), ReadS, reads, read, readParen, lex, readMaybe, readEither
  , Lexeme (..), lexP, parens, readListDefault, readListPrecDefault, module Text.ParserCombinators.ReadPrec
  ) where

import Data.Char (isAlpha, isDigit)
import Lazuli.Read (Read (..), parseWhole, readsList)
import Text.ParserCombinators.ReadPrec

data Lexeme = Char Char | String String | Punc String | Ident String | Symbol String | Number Number | EOF
  deriving (Eq)

newtype Number = Numeral String deriving (Eq)

lexP :: ReadPrec Lexeme
lexP = classify <$> readS_to_Prec (const lex)
  where
    classify [] = EOF
    classify word@(first : _)
      | first == '\'' = Char (read word)
      | first == '"' = String (read word)
      | isDigit first = Number (Numeral word)
      | isAlpha first || first == '_' = Ident word
      | first `elem` ",;()[]{}`" || word `elem` words ".. :: = \\ | <- -> @ ~ =>" = Punc word
      | otherwise = Symbol word

parens :: ReadPrec a -> ReadPrec a
parens parser = parser +++ readS_to_Prec (\_ -> readParen True (readPrec_to_S parser minPrec))

readListDefault :: Read a => ReadS [a]
readListDefault = readPrec_to_S readListPrec minPrec

readListPrecDefault :: Read a => ReadPrec [a]
readListPrecDefault = readS_to_Prec (\_ -> readsList reads)

readMaybe :: Read a => String -> Maybe a
readMaybe text = either (const Nothing) Just (parseWhole text)

readEither :: Read a => String -> Either String a
readEither text = either (Left . ("Prelude.read: " ++)) Right (parseWhole text)
