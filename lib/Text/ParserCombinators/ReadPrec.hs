-- | Parsers that know the precedence of their surroundings.
module Text.ParserCombinators.ReadPrec
  ( ReadPrec, Prec, minPrec, prec, step, reset, get, look, pfail, (+++), (<++), choice, lift, readPrec_to_S
  , readS_to_Prec, readPrec_to_P, readP_to_Prec
  ) where

import Control.Applicative (Alternative (..))
import Control.Monad (MonadPlus, ap)
import Data.List (sortOn)
import Lazuli.Read (ReadPrec (..))
import Text.ParserCombinators.ReadP (ReadP, readP_to_S, readS_to_P)

type Prec = Int

minPrec :: Prec
minPrec = 0

deriving stock instance Functor ReadPrec

instance Applicative ReadPrec where
  pure x = ReadPrec (\_ text -> [(x, text)])
  (<*>) = ap

instance Monad ReadPrec where
  ReadPrec first >>= next =
    ordered (\level text -> [parse | (x, rest) <- first level text, parse <- readPrec_to_S (next x) level rest])

instance MonadFail ReadPrec where
  fail _ = pfail

instance Alternative ReadPrec where
  empty = pfail
  (<|>) = (+++)

instance MonadPlus ReadPrec

-- | Shorter parses come first.
ordered :: (Prec -> ReadS a) -> ReadPrec a
ordered parser = ReadPrec $ \level text -> case parser level text of
  several@(_ : _ : _) -> sortOn (negate . length . snd) several
  few -> few

prec :: Prec -> ReadPrec a -> ReadPrec a
prec own (ReadPrec parser) = ReadPrec (\level text -> if level <= own then parser own text else [])

step, reset :: ReadPrec a -> ReadPrec a
step (ReadPrec parser) = ReadPrec (\level -> parser (level + 1))
reset (ReadPrec parser) = ReadPrec (\_ -> parser minPrec)

get :: ReadPrec Char
get = ReadPrec (\_ text -> [(c, rest) | c : rest <- [text]])

look :: ReadPrec String
look = ReadPrec (\_ text -> [(text, text)])

pfail :: ReadPrec a
pfail = ReadPrec (\_ _ -> [])

(+++), (<++) :: ReadPrec a -> ReadPrec a -> ReadPrec a
ReadPrec a +++ ReadPrec b = ordered (a <> b)
ReadPrec a <++ ReadPrec b = ReadPrec $ \level text -> case a level text of
  [] -> b level text
  parses -> parses

choice :: [ReadPrec a] -> ReadPrec a
choice = foldr (+++) pfail

lift :: ReadP a -> ReadPrec a
lift = readP_to_Prec . const

readPrec_to_S :: ReadPrec a -> Int -> ReadS a
readPrec_to_S (ReadPrec parser) = parser

readS_to_Prec :: (Int -> ReadS a) -> ReadPrec a
readS_to_Prec = ReadPrec

readPrec_to_P :: ReadPrec a -> Int -> ReadP a
readPrec_to_P (ReadPrec parser) = readS_to_P . parser

readP_to_Prec :: (Int -> ReadP a) -> ReadPrec a
readP_to_Prec parser = ReadPrec (readP_to_S . parser)
