-- | Orderings.
module Data.Ord (Ord (compare, (<), (<=), (>), (>=), max, min), Ordering (..), comparing, Down (..)) where

import Control.Monad.Fix
import Data.Bits (Bits, FiniteBits)
import Lazuli.Ix (Ix)
import Lazuli.Monad (Semigroup (..), liftA2)
import Lazuli.Ord (ranked)
import Lazuli.Read (readsApplied)
import Lazuli.Show (showApplied)

comparing :: Ord a => (b -> a) -> b -> b -> Ordering
{-# INLINE comparing #-}
comparing key = \a b -> compare (key a) (key b)

-- | Reverses an ordering.
newtype Down a = Down {getDown :: a}
  deriving newtype (Eq, Ix, Bits, FiniteBits, Num, Real, Floating, RealFrac, RealFloat)

instance Ord a => Ord (Down a) where
  {-# INLINE ranked #-}
  ranked none use = ranked none (\rank -> use (\(Down a) -> -1 - rank a))
  compare (Down a) (Down b) = compare b a

instance Show a => Show (Down a) where
  showsPrec precedence (Down x) = showApplied "Down" precedence x

instance Read a => Read (Down a) where
  readsPrec = readsApplied "Down" Down

instance Bounded a => Bounded (Down a) where
  minBound = Down maxBound
  maxBound = Down minBound

instance Semigroup a => Semigroup (Down a) where
  (<>) = liftA2 (<>)
  stimes = fmap . stimes

instance Monoid a => Monoid (Down a) where
  mempty = Down mempty

instance Functor Down where
  fmap f (Down x) = Down (f x)

instance Applicative Down where
  pure = Down
  Down f <*> Down x = Down (f x)

instance Monad Down where
  Down x >>= f = f x

instance Foldable Down where
  foldMap f (Down x) = f x

instance Traversable Down where
  traverse f (Down x) = Down <$> f x

instance Fractional a => Fractional (Down a) where
  (/) = liftA2 (/)
  recip = fmap recip
  fromRational = Down . fromRational

instance MonadFix Down where
  mfix f = fix (f . getDown)
