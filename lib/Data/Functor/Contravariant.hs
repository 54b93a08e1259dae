-- | Functors that consume their values.
module Data.Functor.Contravariant (Contravariant (..), (>$<), phantom, Predicate (..), Comparison (..), Op (..)) where

import Control.Applicative (Const (..))
import Data.Function (on)
import Data.Proxy (Proxy (..))

infixl 4 >$, >$<

class Contravariant f where
  contramap :: (a -> b) -> f b -> f a
  (>$) :: b -> f b -> f a
  (>$) = contramap . const

(>$<) :: Contravariant f => (a -> b) -> f b -> f a
(>$<) = contramap

phantom :: (Functor f, Contravariant f) => f a -> f b
phantom x = () >$ (() <$ x)

newtype Predicate a = Predicate {getPredicate :: a -> Bool}

newtype Comparison a = Comparison {getComparison :: a -> a -> Ordering} deriving newtype (Semigroup, Monoid)

newtype Op a b = Op {getOp :: b -> a} deriving newtype (Semigroup, Monoid)

instance Contravariant Predicate where
  contramap f (Predicate holds) = Predicate (holds . f)

instance Contravariant Comparison where
  contramap f (Comparison order) = Comparison (on order f)

instance Contravariant (Op a) where
  contramap f (Op g) = Op (g . f)

instance Contravariant (Const a) where
  contramap _ (Const x) = Const x

instance Contravariant Proxy where
  contramap _ _ = Proxy
