-- | Folding over both parameters of a type.
module Data.Bifoldable (Bifoldable (..), biList, bitraverse_, bifor_) where

import Control.Applicative (Const (..))
import Data.Monoid (Dual (..), Endo (..))

class Bifoldable p where
  bifold :: Monoid m => p m m -> m
  bifoldMap :: Monoid m => (a -> m) -> (b -> m) -> p a b -> m
  bifoldr :: (a -> c -> c) -> (b -> c -> c) -> c -> p a b -> c
  bifoldl :: (c -> a -> c) -> (c -> b -> c) -> c -> p a b -> c

  bifold = bifoldMap id id
  bifoldMap f g = bifoldr (mappend . f) (mappend . g) mempty
  bifoldr f g end x = appEndo (bifoldMap (Endo . f) (Endo . g) x) end
  bifoldl f g start x = appEndo (getDual (bifoldMap (Dual . Endo . flip f) (Dual . Endo . flip g) x)) start

instance Bifoldable (,) where
  bifoldMap f g ~(a, b) = mappend (f a) (g b)

instance Bifoldable ((,,) x) where
  bifoldMap f g ~(_, a, b) = mappend (f a) (g b)

instance Bifoldable Either where
  bifoldMap = either

instance Bifoldable Const where
  bifoldMap f _ (Const a) = f a

biList :: Bifoldable t => t a a -> [a]
biList = bifoldr (:) (:) []

bitraverse_ :: (Bifoldable t, Applicative f) => (a -> f c) -> (b -> f d) -> t a b -> f ()
bitraverse_ f g = bifoldr ((*>) . f) ((*>) . g) (pure ())

bifor_ :: (Bifoldable t, Applicative f) => t a b -> (a -> f c) -> (b -> f d) -> f ()
bifor_ x f g = bitraverse_ f g x
