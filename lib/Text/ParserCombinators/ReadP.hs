{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE RankNTypes #-}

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

import Control.Applicative (Alternative (empty, (<|>)))
import Control.Monad
import Data.Char (isSpace)
import Data.List (isPrefixOf)

infixr 5 +++, <++

-- | What a parser does next. 'Final' has at least one result.
data Step a = Get (Char -> Step a) | Look (String -> Step a) | Fail | Result a (Step a) | Final [(a, String)]

newtype ReadP a = ReadP (forall b. (a -> Step b) -> Step b)

continue :: ReadP a -> (a -> Step b) -> Step b
continue (ReadP parser) = parser

both :: Step a -> Step a -> Step a
both (Get f) (Get g) = Get (\c -> both (f c) (g c))
both (Result x a) b = Result x (both a b)
both a (Result x b) = Result x (both a b)
both Fail b = b
both a Fail = a
both (Final xs) (Final ys) = Final (xs ++ ys)
both (Final xs) b = Look (\text -> Final (xs ++ run b text))
both a (Final ys) = Look (\text -> Final (run a text ++ ys))
both (Look f) (Look g) = Look (\text -> both (f text) (g text))
both (Look f) b = Look (\text -> both (f text) b)
both a (Look g) = Look (\text -> both a (g text))

run :: Step a -> ReadS a
run (Get f) (c : text) = run (f c) text
run (Look f) text = run (f text) text
run (Result x rest) text = (x, text) : run rest text
run (Final results) _ = results
run _ _ = []

final :: [(a, String)] -> Step a
final results = if null results then Fail else Final results

andThen :: Step a -> (a -> Step b) -> Step b
andThen (Get f) next = Get (\c -> f c `andThen` next)
andThen (Look f) next = Look (\text -> f text `andThen` next)
andThen Fail _ = Fail
andThen (Result x rest) next = both (next x) (rest `andThen` next)
andThen (Final results) next = final [later | (x, text) <- results, later <- run (next x) text]

instance Functor ReadP where
  fmap = liftM

instance Applicative ReadP where
  pure x = ReadP (\next -> next x)
  (<*>) = ap

instance Monad ReadP where
  parser >>= f = ReadP (\next -> continue parser (\x -> continue (f x) next))

instance MonadFail ReadP where
  fail _ = pfail

instance Alternative ReadP where
  empty = pfail
  (<|>) = (+++)

instance MonadPlus ReadP

steps :: ReadP a -> Step a
steps parser = continue parser (\x -> Result x Fail)

readP_to_S :: ReadP a -> ReadS a
readP_to_S parser = run (steps parser)

readS_to_P :: ReadS a -> ReadP a
readS_to_P reader = ReadP (\next -> Look (\text -> final (reader text) `andThen` next))

get :: ReadP Char
get = ReadP Get

look :: ReadP String
look = ReadP Look

eof, skipSpaces :: ReadP ()
eof = look >>= guard . null
skipSpaces = void (munch isSpace)

satisfy :: (Char -> Bool) -> ReadP Char
satisfy test = mfilter test get

char :: Char -> ReadP Char
char c = satisfy (== c)

skip :: [a] -> ReadP ()
skip = mapM_ (const get)

string :: String -> ReadP String
string wanted = look >>= \text -> if wanted `isPrefixOf` text then wanted <$ skip wanted else pfail

munch, munch1 :: (Char -> Bool) -> ReadP String
munch test = look >>= \text -> let taken = takeWhile test text in taken <$ skip taken
munch1 test = liftM2 (:) (satisfy test) (munch test)

pfail :: ReadP a
pfail = ReadP (const Fail)

(+++), (<++) :: ReadP a -> ReadP a -> ReadP a
a +++ b = ReadP (\next -> both (continue a next) (continue b next))
preferred <++ other = look >>= \text -> probe (steps preferred) text (0 :: Int)
  where
    probe (Get f) (c : text) !taken = probe (f c) text (taken + 1)
    probe (Look f) text taken = probe (f text) text taken
    probe step@(Result _ _) _ taken = replicateM_ taken get >> ReadP (andThen step)
    probe step@(Final _) _ _ = ReadP (andThen step)
    probe _ _ _ = other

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
