-- | Applicative functors, and choice between them.
module Control.Applicative
  ( Applicative (pure, (<*>), liftA2, (*>), (<*)), Alternative (..), Const (..), ZipList (..), WrappedMonad (..)
  , (<$>), (<$), (<**>), liftA, liftA3, optional
  ) where

import Data.Bits (Bits, FiniteBits)
import Lazuli.Base (IsString)
import Lazuli.Ix (Ix)
import Lazuli.Monad (Alternative (..), Applicative (..), MonadPlus (..), Semigroup (..))
import Lazuli.Read (readsApplied)
import Lazuli.Show (showApplied)

infixl 4 <**>

(<**>) :: Applicative f => f a -> f (a -> b) -> f b
a <**> f = liftA2 (\x g -> g x) a f

liftA :: Applicative f => (a -> b) -> f a -> f b
liftA f a = pure f <*> a

liftA3 :: Applicative f => (a -> b -> c -> d) -> f a -> f b -> f c -> f d
{-# INLINE liftA3 #-}
liftA3 f a b c = liftA2 f a b <*> c

optional :: Alternative f => f a -> f (Maybe a)
optional a = Just <$> a <|> pure Nothing

newtype Const a b = Const {getConst :: a}
  deriving newtype (Eq, Ord, Enum, Bounded, Ix, Bits, FiniteBits, IsString)
  deriving newtype (Num, Real, Integral, Fractional, Floating, RealFrac, RealFloat)

instance Read a => Read (Const a b) where
  readsPrec = readsApplied "Const" Const

instance Show a => Show (Const a b) where
  showsPrec precedence (Const a) = showApplied "Const" precedence a

instance Semigroup a => Semigroup (Const a b) where
  Const a <> Const b = Const (a <> b)
  stimes n (Const a) = Const (stimes n a)

instance Monoid a => Monoid (Const a b) where
  mempty = Const mempty

instance Functor (Const a) where
  fmap _ (Const a) = Const a

instance Monoid a => Applicative (Const a) where
  pure _ = Const mempty
  Const a <*> Const b = Const (a <> b)

instance Foldable (Const a) where
  foldMap _ _ = mempty

instance Traversable (Const a) where
  traverse _ (Const a) = pure (Const a)

newtype ZipList a = ZipList {getZipList :: [a]}
  deriving (Eq, Ord, Show, Read)

instance Functor ZipList where
  fmap f (ZipList xs) = ZipList (map f xs)

instance Applicative ZipList where
  pure x = ZipList (repeat x)
  liftA2 f (ZipList as) (ZipList bs) = ZipList (zipWith f as bs)

instance Alternative ZipList where
  empty = ZipList []
  ZipList as <|> ZipList bs = ZipList (as ++ drop (length as) bs)

instance Foldable ZipList where
  foldr f end (ZipList xs) = foldr f end xs
  maximum (ZipList xs) = maximum xs
  minimum (ZipList xs) = minimum xs

instance Traversable ZipList where
  traverse f (ZipList xs) = ZipList <$> traverse f xs

newtype WrappedMonad m a = WrapMonad {unwrapMonad :: m a}

instance Monad m => Functor (WrappedMonad m) where
  fmap f m = m >>= return . f

instance Monad m => Applicative (WrappedMonad m) where
  pure x = WrapMonad (return x)
  mf <*> m = mf >>= \f -> fmap f m

instance Monad m => Monad (WrappedMonad m) where
  WrapMonad m >>= f = WrapMonad (m >>= unwrapMonad . f)

instance MonadPlus m => Alternative (WrappedMonad m) where
  empty = WrapMonad mzero
  WrapMonad a <|> WrapMonad b = WrapMonad (mplus a b)
