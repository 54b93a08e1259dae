-- | The monad without effects.
module Data.Functor.Identity (Identity (..)) where

import Control.DeepSeq (NFData)
import Control.Monad.Fix
import Data.Bits (Bits, FiniteBits)
import Data.Ix (Ix)
import Lazuli.Base (IsString)
import Lazuli.Monad
import Lazuli.Read (readsApplied)

newtype Identity a = Identity {runIdentity :: a}
  deriving newtype (Eq, Ord, Enum, Bounded, Ix, Num, Real, Integral, Fractional, Semigroup, Monoid, NFData)
  deriving newtype (Floating, RealFrac, RealFloat, Bits, FiniteBits, IsString)
  deriving stock (Functor, Traversable)

instance Foldable Identity where
  foldMap f (Identity x) = f x
  foldr f end (Identity x) = f x end
  sum (Identity x) = x
  product (Identity x) = x

instance Show a => Show (Identity a) where
  showsPrec precedence (Identity x) = showParen (precedence > 10) (showString "Identity " . showsPrec 11 x)

instance Read a => Read (Identity a) where
  readsPrec = readsApplied "Identity" Identity

instance Applicative Identity where
  pure = Identity
  Identity f <*> Identity x = Identity (f x)

instance Monad Identity where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  Identity x >>= f = f x
  foldActions f start xs = foldActionsOnce f start xs

instance MonadFix Identity where
  mfix f = Identity (fix (runIdentity . f))
