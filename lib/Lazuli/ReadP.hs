{-# LANGUAGE NoImplicitPrelude #-}
{-# LANGUAGE RankNTypes #-}

-- | Parsers as steps through their input, on which "Text.ParserCombinators.ReadP" and the class Read are built.
module Lazuli.ReadP where

import Lazuli.Base
import Lazuli.Char
import Lazuli.List
import Lazuli.Monad
import Lazuli.Prim

infixr 5 +++, <++

type ReadS a = String -> [(a, String)]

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
  fmap f parser = parser >>= \x -> pure (f x)

instance Applicative ReadP where
  pure x = ReadP (\next -> next x)
  first <*> second = first >>= \f -> fmap f second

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

skipSpaces :: ReadP ()
{-# NOINLINE skipSpaces #-}
skipSpaces = look >>= \text -> skip (takeWhile isSpace text)

-- | Takes as many characters as the list has items.
skip :: [a] -> ReadP ()
{-# NOINLINE skip #-}
skip items = ReadP (\next -> foldr (\_ later -> Get (\_ -> later)) (next ()) items)

pfail :: ReadP a
pfail = ReadP (const Fail)

(+++), (<++) :: ReadP a -> ReadP a -> ReadP a
a +++ b = ReadP (\next -> both (continue a next) (continue b next))
preferred <++ other = look >>= \text -> probe (steps preferred) text []
  where
    probe (Get f) (c : text) taken = probe (f c) text (c : taken)
    probe (Look f) text taken = probe (f text) text taken
    probe step@(Result _ _) _ taken = skip taken >> ReadP (andThen step)
    probe step@(Final _) _ _ = ReadP (andThen step)
    probe _ _ _ = other
