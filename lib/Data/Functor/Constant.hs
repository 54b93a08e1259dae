-- | Like `Const`.
module Data.Functor.Constant (Constant (..)) where

import Lazuli.Show (showApplied)

newtype Constant a b = Constant {getConstant :: a}
  deriving newtype (Eq, Ord, Semigroup, Monoid)

instance Show a => Show (Constant a b) where
  showsPrec precedence (Constant x) = showApplied "Constant" precedence x

instance Functor (Constant a) where
  fmap _ (Constant x) = Constant x

instance Foldable (Constant a) where
  foldMap _ _ = mempty

instance Traversable (Constant a) where
  traverse _ (Constant x) = pure (Constant x)

instance Monoid a => Applicative (Constant a) where
  pure _ = Constant mempty
  Constant a <*> Constant b = Constant (mappend a b)
