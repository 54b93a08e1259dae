-- | Parsers that follow all choices at once, one character at a time. Shorter parses come first.
module Text.ParserCombinators.ReadP
  ( ReadP, ReadS, readP_to_S, readS_to_P
    -- * Characters
  , get, look, eof, satisfy, char, string, munch, munch1, skipSpaces
    -- * Choices
  , pfail, (+++), (<++), choice, option, optional, gather
    -- * Repetition
  , count, between, many, many1, skipMany, skipMany1, sepBy, sepBy1, endBy, endBy1, manyTill
  , chainl, chainl1, chainr, chainr1
  ) where

import Control.Monad
import Data.List (isPrefixOf)
import Lazuli.ReadP

eof :: ReadP ()
eof = look >>= guard . null

satisfy :: (Char -> Bool) -> ReadP Char
satisfy test = mfilter test get

char :: Char -> ReadP Char
char c = satisfy (== c)

string :: String -> ReadP String
string wanted = look >>= \text -> if wanted `isPrefixOf` text then wanted <$ skip wanted else pfail

munch, munch1 :: (Char -> Bool) -> ReadP String
munch test = look >>= \text -> let taken = takeWhile test text in taken <$ skip taken
munch1 test = liftM2 (:) (satisfy test) (munch test)

choice :: [ReadP a] -> ReadP a
choice = foldr (+++) pfail

option :: a -> ReadP a -> ReadP a
option x parser = parser +++ pure x

optional, skipMany, skipMany1 :: ReadP a -> ReadP ()
optional parser = option () (void parser)
skipMany parser = void (many parser)
skipMany1 parser = void (many1 parser)

gather :: ReadP a -> ReadP (String, a)
gather parser = ReadP (\next -> go next [] (steps parser))
  where
    go next taken (Get f) = Get (\c -> go next (c : taken) (f c))
    go next taken (Look f) = Look (\text -> go next taken (f text))
    go next taken (Result x rest) = both (next (reverse taken, x)) (go next taken rest)
    go _ _ Fail = Fail
    go _ _ (Final _) = error "do not use readS_to_P in gather!"

count :: Int -> ReadP a -> ReadP [a]
count = replicateM

between :: ReadP open -> ReadP close -> ReadP a -> ReadP a
between open close parser = open *> parser <* close

many, many1 :: ReadP a -> ReadP [a]
many parser = pure [] +++ many1 parser
many1 parser = liftM2 (:) parser (many parser)

sepBy, sepBy1, endBy, endBy1 :: ReadP a -> ReadP separator -> ReadP [a]
sepBy parser separator = option [] (sepBy1 parser separator)
sepBy1 parser separator = liftM2 (:) parser (many (separator >> parser))
endBy parser separator = many (parser <* separator)
endBy1 parser separator = many1 (parser <* separator)

manyTill :: ReadP a -> ReadP end -> ReadP [a]
manyTill parser end = let rest = ([] <$ end) <++ liftM2 (:) parser rest in rest

chainl, chainr :: ReadP a -> ReadP (a -> a -> a) -> a -> ReadP a
chainl parser operator x = option x (chainl1 parser operator)
chainr parser operator x = option x (chainr1 parser operator)

chainl1, chainr1 :: ReadP a -> ReadP (a -> a -> a) -> ReadP a
chainl1 parser operator = parser >>= rest
  where
    rest x = option x (operator >>= \f -> parser >>= rest . f x)
chainr1 parser operator = parser >>= \x -> option x (liftM2 (\f -> f x) operator (chainr1 parser operator))
