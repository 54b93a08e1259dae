-- | Wrappers that choose a semigroup.
module Data.Semigroup
  ( Semigroup (..), stimesMonoid, stimesIdempotent, stimesIdempotentMonoid, mtimesDefault
  , Min (..), Max (..), First (..), Last (..), Arg (..), ArgMin, ArgMax
  , Dual (..), Endo (..), All (..), Any (..), Sum (..), Product (..)
  ) where

import Control.DeepSeq (NFData (..))
import Control.Monad.Fix (MonadFix)
import Data.Bifunctor (Bifunctor (..))
import Data.Functor.Identity (Identity (..))
import Data.List.NonEmpty ()
import Data.Monoid hiding (First (..), Last (..))
import Lazuli.Monad (Semigroup (..), stimesIdempotent, stimesIdempotentMonoid, stimesMonoid)

mtimesDefault :: (Integral b, Monoid a) => b -> a -> a
mtimesDefault n x = stimesMonoid n x

-- | Compared by its first field alone.
data Arg a b = Arg a b
  deriving (Show, Read, Functor, Foldable, Traversable)

type ArgMin a b = Min (Arg a b)

type ArgMax a b = Max (Arg a b)

instance Eq a => Eq (Arg a b) where
  Arg a _ == Arg b _ = a == b

instance Ord a => Ord (Arg a b) where
  compare (Arg a _) (Arg b _) = compare a b
  min x@(Arg a _) y@(Arg b _) = if a <= b then x else y
  max x@(Arg a _) y@(Arg b _) = if a >= b then x else y

instance Bifunctor Arg where
  bimap f g (Arg a b) = Arg (f a) (g b)

instance (NFData a, NFData b) => NFData (Arg a b) where
  rnf (Arg a b) = rnf a `seq` rnf b

newtype Min a = Min {getMin :: a}
  deriving (Eq, Ord, Show, Read, Bounded, Functor, Foldable, Traversable)
  deriving newtype (Enum, Num)
  deriving (Applicative, Monad, MonadFix) via Identity

instance Ord a => Semigroup (Min a) where
  Min a <> Min b = Min (min a b)
  stimes = stimesIdempotent

instance (Ord a, Bounded a) => Monoid (Min a) where
  mempty = maxBound

instance NFData a => NFData (Min a) where
  rnf (Min a) = rnf a

newtype Max a = Max {getMax :: a}
  deriving (Eq, Ord, Show, Read, Bounded, Functor, Foldable, Traversable)
  deriving newtype (Enum, Num)
  deriving (Applicative, Monad, MonadFix) via Identity

instance Ord a => Semigroup (Max a) where
  Max a <> Max b = Max (max a b)
  stimes = stimesIdempotent

instance (Ord a, Bounded a) => Monoid (Max a) where
  mempty = minBound

instance NFData a => NFData (Max a) where
  rnf (Max a) = rnf a

newtype First a = First {getFirst :: a}
  deriving (Eq, Ord, Show, Read, Bounded, Functor, Foldable, Traversable)
  deriving newtype (Enum)
  deriving (Applicative, Monad, MonadFix) via Identity

instance Semigroup (First a) where
  a <> _ = a
  stimes = stimesIdempotent

instance NFData a => NFData (First a) where
  rnf (First a) = rnf a

newtype Last a = Last {getLast :: a}
  deriving (Eq, Ord, Show, Read, Bounded, Functor, Foldable, Traversable)
  deriving newtype (Enum)
  deriving (Applicative, Monad, MonadFix) via Identity

instance Semigroup (Last a) where
  _ <> b = b
  stimes = stimesIdempotent

instance NFData a => NFData (Last a) where
  rnf (Last a) = rnf a
