-- | Two functors side by side.
module Data.Functor.Product (Product (..)) where

data Product f g a = Pair (f a) (g a) deriving (Eq, Ord, Show, Functor, Foldable, Traversable)

instance (Applicative f, Applicative g) => Applicative (Product f g) where
  pure x = Pair (pure x) (pure x)
  Pair f g <*> Pair a b = Pair (f <*> a) (g <*> b)
