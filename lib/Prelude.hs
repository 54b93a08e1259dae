{-# LANGUAGE NoImplicitPrelude #-}

-- | What every module sees without an import. Classes list their methods, since some have hidden ones.
module Prelude
  ( -- * Types
    Bool (..), Maybe (..), Either (..), Ordering (..), Char, String
  , Int, Integer, Word, Float, Double, Rational
    -- * Functions and simple data
  , (&&), (||), not, otherwise, maybe, either, fst, snd, curry, uncurry
  , id, const, (.), flip, ($), ($!), seq, until, asTypeOf, error, errorWithoutStackTrace, undefined
    -- * Comparison and enumeration
  , Eq (..), Ord (compare, (<), (<=), (>), (>=), max, min), Enum (..), Bounded (..)
    -- * Numbers
  , Num ((+), (-), (*), negate, abs, signum, fromInteger)
  , Real (toRational)
  , Integral (quot, rem, div, mod, quotRem, divMod, toInteger)
  , Fractional ((/), recip, fromRational)
  , Floating (..), RealFrac (..), RealFloat (..)
  , subtract, even, odd, gcd, lcm, (^), (^^), fromIntegral, realToFrac
    -- * Monoids and monads
  , Semigroup ((<>)), Monoid (..), Functor (..), (<$>)
  , Applicative (pure, (<*>), (*>), (<*))
  , Monad ((>>=), (>>), return)
  , MonadFail (..), mapM_, sequence_, (=<<)
    -- * Folds and traversals
  , Foldable (elem, foldMap, foldr, foldl, foldr1, foldl1, maximum, minimum, product, sum, null, length)
  , Traversable (..), and, or, any, all, concat, concatMap, notElem
    -- * Lists
  , map, (++), filter, head, last, tail, init, (!!), reverse, lookup
  , scanl, scanl1, scanr, scanr1, iterate, repeat, replicate, cycle
  , take, drop, takeWhile, dropWhile, span, break, splitAt
  , zip, zip3, zipWith, zipWith3, unzip, unzip3, lines, words, unlines, unwords
    -- * Text
  , ShowS, Show (..), shows, showChar, showString, showParen
  , ReadS, Read (readsPrec, readList), reads, readParen, read, lex
    -- * Input and output
  , IO, putChar, putStr, putStrLn, print, getChar, getLine, getContents, interact, readIO, readLn
  , FilePath, readFile, writeFile, appendFile, IOError, ioError, userError
  ) where

import Data.Foldable
import Data.Traversable
import Lazuli.Base hiding (foldr)
import Lazuli.Builtin ()
import Lazuli.Char
import Lazuli.Enum
import Lazuli.Files (appendFile, writeFile)
import Lazuli.Floating
import Lazuli.IO
import Lazuli.Lex
import Lazuli.List hiding
  (all, any, concat, concatMap, elem, foldl, foldl', foldl1, foldr1, length, maximum, minimum, null, product, sum)
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Read
import Lazuli.Real
import Lazuli.Show
import Lazuli.Text
