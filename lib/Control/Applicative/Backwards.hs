-- | An applicative functor whose effects come in the other order.
module Control.Applicative.Backwards (Backwards (..)) where

import Control.Applicative

newtype Backwards f a = Backwards {forwards :: f a}
  deriving newtype (Eq, Ord, Functor, Foldable)
  deriving stock (Traversable)

instance Applicative f => Applicative (Backwards f) where
  pure = Backwards . pure
  Backwards f <*> Backwards x = Backwards (x <**> f)
