-- | A container that is folded and traversed from its other end.
module Data.Functor.Reverse (Reverse (..)) where

import Control.Applicative.Backwards
import Data.Monoid (Dual (..))

newtype Reverse f a = Reverse {getReverse :: f a} deriving newtype (Eq, Ord, Functor, Applicative, Monad)

instance Foldable f => Foldable (Reverse f) where
  foldMap f = getDual . foldMap (Dual . f) . getReverse
  foldr f end = foldl (flip f) end . getReverse
  foldl f start = foldr (flip f) start . getReverse

instance Traversable f => Traversable (Reverse f) where
  traverse f = fmap Reverse . forwards . traverse (Backwards . f) . getReverse
