-- | One functor inside another.
module Data.Functor.Compose (Compose (..)) where

import Control.Applicative

infixr 9 `Compose`

newtype Compose f g a = Compose {getCompose :: f (g a)}
  deriving stock (Functor, Foldable, Traversable)

deriving instance Eq (f (g a)) => Eq (Compose f g a)

instance Ord (f (g a)) => Ord (Compose f g a) where
  compare (Compose a) (Compose b) = compare a b

instance Show (f (g a)) => Show (Compose f g a) where
  showsPrec precedence (Compose x) = showParen (precedence > 10) (showString "Compose " . showsPrec 11 x)

instance (Applicative f, Applicative g) => Applicative (Compose f g) where
  pure x = Compose (pure (pure x))
  liftA2 f (Compose a) (Compose b) = Compose (liftA2 (liftA2 f) a b)

instance (Alternative f, Applicative g) => Alternative (Compose f g) where
  empty = Compose empty
  Compose a <|> Compose b = Compose (a <|> b)
