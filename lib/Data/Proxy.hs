-- | A value that stands for a type.
module Data.Proxy (Proxy (..)) where

data Proxy a = Proxy deriving (Eq, Ord, Show, Read, Enum, Bounded, Functor, Foldable, Traversable)
