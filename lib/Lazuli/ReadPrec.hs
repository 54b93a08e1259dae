{-# LANGUAGE NoImplicitPrelude #-}

-- | Parsers that know the precedence of their surroundings.
module Lazuli.ReadPrec where

import Lazuli.Base
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.ReadP (ReadP, ReadS)
import qualified Lazuli.ReadP as P

type Prec = Int

newtype ReadPrec a = ReadPrec (Prec -> ReadP a)

instance Functor ReadPrec where
  fmap f parser = parser >>= \x -> pure (f x)

instance Applicative ReadPrec where
  pure x = lift (pure x)
  first <*> second = first >>= \f -> fmap f second

instance Monad ReadPrec where
  first >>= next = ReadPrec (\level -> readPrec_to_P first level >>= \x -> readPrec_to_P (next x) level)

instance MonadFail ReadPrec where
  fail _ = pfail

instance Alternative ReadPrec where
  empty = pfail
  (<|>) = (+++)

instance MonadPlus ReadPrec

minPrec :: Prec
minPrec = 0

prec, atLevel :: Prec -> ReadPrec a -> ReadPrec a
prec own (ReadPrec parser) = ReadPrec (\level -> if level <= own then parser own else P.pfail)
atLevel level (ReadPrec parser) = ReadPrec (\_ -> parser level)

step, reset :: ReadPrec a -> ReadPrec a
step (ReadPrec parser) = ReadPrec (\level -> parser (level + 1))
reset = atLevel minPrec

get :: ReadPrec Char
get = lift P.get

look :: ReadPrec String
look = lift P.look

pfail :: ReadPrec a
pfail = lift P.pfail

(+++), (<++) :: ReadPrec a -> ReadPrec a -> ReadPrec a
ReadPrec a +++ ReadPrec b = ReadPrec (\level -> a level P.+++ b level)
ReadPrec a <++ ReadPrec b = ReadPrec (\level -> a level P.<++ b level)

choice :: [ReadPrec a] -> ReadPrec a
choice = foldr (+++) pfail

lift :: ReadP a -> ReadPrec a
lift parser = ReadPrec (\_ -> parser)

readPrec_to_S :: ReadPrec a -> Int -> ReadS a
readPrec_to_S (ReadPrec parser) level = P.readP_to_S (parser level)

readS_to_Prec :: (Int -> ReadS a) -> ReadPrec a
readS_to_Prec reader = ReadPrec (\level -> P.readS_to_P (reader level))

readPrec_to_P :: ReadPrec a -> Int -> ReadP a
readPrec_to_P (ReadPrec parser) = parser

readP_to_Prec :: (Int -> ReadP a) -> ReadPrec a
readP_to_Prec = ReadPrec
