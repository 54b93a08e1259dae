-- | Wrappers that choose a monoid.
module Data.Monoid
  ( Monoid (..), (<>)
  , Dual (..), Endo (..), All (..), Any (..), Sum (..), Product (..), First (..), Last (..), Alt (..), Ap (..)
  ) where

import Control.Monad.Fix
import Lazuli.Monad (Alternative (..), MonadPlus, Semigroup (..), liftA2, stimesIdempotentMonoid, stimesMonoid)

newtype Endo a = Endo {appEndo :: a -> a}

newtype Alt f a = Alt {getAlt :: f a}
  deriving newtype (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFix)

deriving instance Eq (f a) => Eq (Alt f a)
deriving instance Ord (f a) => Ord (Alt f a)
deriving instance Show (f a) => Show (Alt f a)

deriving instance Read (f a) => Read (Alt f a)

deriving newtype instance Enum (f a) => Enum (Alt f a)

deriving newtype instance Num (f a) => Num (Alt f a)

instance Foldable f => Foldable (Alt f) where
  foldMap f (Alt xs) = foldMap f xs

instance Traversable f => Traversable (Alt f) where
  traverse f (Alt xs) = Alt <$> traverse f xs

newtype Ap f a = Ap {getAp :: f a}
  deriving newtype (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadFix)

deriving instance Eq (f a) => Eq (Ap f a)
deriving instance Ord (f a) => Ord (Ap f a)
deriving instance Show (f a) => Show (Ap f a)

deriving instance Read (f a) => Read (Ap f a)

deriving newtype instance Enum (f a) => Enum (Ap f a)

instance (Applicative f, Bounded a) => Bounded (Ap f a) where
  minBound = pure minBound
  maxBound = pure maxBound

instance (Applicative f, Num a) => Num (Ap f a) where
  (+) = liftA2 (+)
  (*) = liftA2 (*)
  negate = fmap negate
  abs = fmap abs
  signum = fmap signum
  fromInteger = pure . fromInteger

instance Foldable f => Foldable (Ap f) where
  foldMap f (Ap xs) = foldMap f xs

instance Traversable f => Traversable (Ap f) where
  traverse f (Ap xs) = Ap <$> traverse f xs

newtype All = All {getAll :: Bool}
  deriving (Eq, Ord, Show, Read, Bounded)

newtype Any = Any {getAny :: Bool}
  deriving (Eq, Ord, Show, Read, Bounded)

newtype Dual a = Dual {getDual :: a}
  deriving (Eq, Ord, Show, Read, Bounded)

newtype Sum a = Sum {getSum :: a}
  deriving (Eq, Ord, Show, Read, Bounded)

newtype Product a = Product {getProduct :: a}
  deriving (Eq, Ord, Show, Read, Bounded)

newtype First a = First {getFirst :: Maybe a}
  deriving (Eq, Ord, Show, Read)

newtype Last a = Last {getLast :: Maybe a}
  deriving (Eq, Ord, Show, Read)

instance Semigroup (Endo a) where
  Endo a <> Endo b = Endo (a . b)
  stimes = stimesMonoid

instance Monoid (Endo a) where
  mempty = Endo id

instance Semigroup All where
  All a <> All b = All (a && b)
  stimes = stimesIdempotentMonoid

instance Monoid All where
  mempty = All True

instance Semigroup Any where
  Any a <> Any b = Any (a || b)
  stimes = stimesIdempotentMonoid

instance Monoid Any where
  mempty = Any False

instance Semigroup a => Semigroup (Dual a) where
  Dual a <> Dual b = Dual (b <> a)
  stimes n (Dual a) = Dual (stimes n a)

instance Monoid a => Monoid (Dual a) where
  mempty = Dual mempty

instance Num a => Semigroup (Sum a) where
  Sum a <> Sum b = Sum (a + b)
  stimes n (Sum a) = Sum (fromIntegral n * a)

instance Num a => Monoid (Sum a) where
  mempty = Sum 0

instance Num a => Semigroup (Product a) where
  Product a <> Product b = Product (a * b)
  stimes n (Product a) = Product (a ^ n)

instance Num a => Monoid (Product a) where
  mempty = Product 1

instance Semigroup (First a) where
  First a <> First b = First (a <|> b)
  stimes = stimesIdempotentMonoid

instance Monoid (First a) where
  mempty = First Nothing

instance Semigroup (Last a) where
  Last a <> Last b = Last (b <|> a)
  stimes = stimesIdempotentMonoid

instance Monoid (Last a) where
  mempty = Last Nothing

instance Alternative f => Semigroup (Alt f a) where
  Alt a <> Alt b = Alt (a <|> b)
  stimes = stimesMonoid

instance Alternative f => Monoid (Alt f a) where
  mempty = Alt empty

instance (Applicative f, Semigroup a) => Semigroup (Ap f a) where
  Ap a <> Ap b = Ap (liftA2 (<>) a b)

instance (Applicative f, Monoid a) => Monoid (Ap f a) where
  mempty = Ap (pure mempty)

instance Functor Dual where
  fmap f (Dual x) = Dual (f x)

instance Applicative Dual where
  pure = Dual
  Dual f <*> Dual x = Dual (f x)

instance Monad Dual where
  Dual x >>= f = f x

instance Foldable Dual where
  foldMap f (Dual x) = f x
  sum (Dual x) = x
  product (Dual x) = x

instance Traversable Dual where
  traverse f (Dual x) = Dual <$> f x

instance Functor Sum where
  fmap f (Sum x) = Sum (f x)

instance Applicative Sum where
  pure = Sum
  Sum f <*> Sum x = Sum (f x)

instance Monad Sum where
  Sum x >>= f = f x

instance Foldable Sum where
  foldMap f (Sum x) = f x
  sum (Sum x) = x
  product (Sum x) = x

instance Traversable Sum where
  traverse f (Sum x) = Sum <$> f x

instance Num a => Num (Sum a) where
  (+) = liftA2 (+)
  (-) = liftA2 (-)
  (*) = liftA2 (*)
  negate = fmap negate
  abs = fmap abs
  signum = fmap signum
  fromInteger = Sum . fromInteger

instance Functor Product where
  fmap f (Product x) = Product (f x)

instance Applicative Product where
  pure = Product
  Product f <*> Product x = Product (f x)

instance Monad Product where
  Product x >>= f = f x

instance Foldable Product where
  foldMap f (Product x) = f x
  sum (Product x) = x
  product (Product x) = x

instance Traversable Product where
  traverse f (Product x) = Product <$> f x

instance Num a => Num (Product a) where
  (+) = liftA2 (+)
  (-) = liftA2 (-)
  (*) = liftA2 (*)
  negate = fmap negate
  abs = fmap abs
  signum = fmap signum
  fromInteger = Product . fromInteger

instance Functor First where
  fmap f (First m) = First (fmap f m)

instance Applicative First where
  pure = First . Just
  First f <*> First m = First (f <*> m)

instance Monad First where
  First m >>= f = First (m >>= getFirst . f)

instance Foldable First where
  foldMap f (First m) = foldMap f m

instance Traversable First where
  traverse f (First m) = First <$> traverse f m

instance Functor Last where
  fmap f (Last m) = Last (fmap f m)

instance Applicative Last where
  pure = Last . Just
  Last f <*> Last m = Last (f <*> m)

instance Monad Last where
  Last m >>= f = Last (m >>= getLast . f)

instance Foldable Last where
  foldMap f (Last m) = foldMap f m

instance Traversable Last where
  traverse f (Last m) = Last <$> traverse f m

instance MonadFix Dual where
  mfix f = fix (f . getDual)

instance MonadFix Sum where
  mfix f = fix (f . getSum)

instance MonadFix Product where
  mfix f = fix (f . getProduct)

instance MonadFix First where
  mfix f = First (mfix (getFirst . f))

instance MonadFix Last where
  mfix f = Last (mfix (getLast . f))
