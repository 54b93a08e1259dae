-- | Parsers that know the precedence of their surroundings.
module Text.ParserCombinators.ReadPrec
  ( ReadPrec, Prec, minPrec, prec, step, reset, get, look, pfail, (+++), (<++), choice, lift, readPrec_to_S
  , readS_to_Prec, readPrec_to_P, readP_to_Prec
  ) where

import Lazuli.ReadPrec
