{-# LANGUAGE NoImplicitPrelude #-}

-- | Every name that the compiler uses to translate syntax and to derive instances.
module Lazuli.Builtin
  ( Int, Word, Word64, Char, Double, Float, Bytes, Box (..), Bool (..), Ordering (..), Integer (..), Ratio (..)
  , IO, Outcome, RealWorld, Eq (..), Ord (..), Show (..), Read (..), Enum (..), Bounded (..), Ix (..)
  , Num (..), Fractional (..), Monad (..), MonadFail (..)
  , build, augment, foldr, oneShot, map, zip, error, otherwise, not, (&&), (.), seq
  , showParen, showString, readDerived, readConstructor, readField, readListPrecDefault, applyAll, applyEach
  , Maybe (..), Functor (fmap), Monoid (mempty, mappend), Applicative (pure, (<*>), liftA2), Located
  , HasCallStack, CallStack (..), pushCallStack, callSite
  , Coercible, coerce, fromString, IsList (..)
  , unpackString, equalStrings, patternFail, runMain, constructorIndex, readInteger
  ) where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.Floating ()
import Lazuli.IO
import Lazuli.IsList
import Lazuli.Ix
import Lazuli.List
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Read
import Lazuli.Real
import Lazuli.Show
import Lazuli.ShowFloat ()
import Lazuli.Stack
import Lazuli.Text

-- | Joins the parts of a derived method of a wide constructor. It hides them from each other.
applyAll :: [a -> a] -> a -> a
{-# NOINLINE applyAll #-}
applyAll [] end = end
applyAll (part : parts) end = part (applyAll parts end)

-- | Adds a field to the derived 'range' of a wide constructor. It keeps the fields' loops from nesting.
applyEach :: [a -> b] -> [a] -> [b]
{-# NOINLINE applyEach #-}
applyEach makers items = [make item | make <- makers, item <- items]
