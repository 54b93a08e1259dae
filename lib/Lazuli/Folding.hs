{-# LANGUAGE NoImplicitPrelude #-}

-- | The monoids by which Data.Foldable folds. Those of Data.Monoid need the Prelude, and so that module.
module Lazuli.Folding where

import Lazuli.Base
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim

-- | Functions under composition, the right one applied first.
newtype Outward a = Outward (a -> a)

-- | Functions under composition, the left one applied first.
newtype Inward a = Inward (a -> a)

instance Semigroup (Outward a) where
  Outward f <> Outward g = Outward (f . g)

instance Monoid (Outward a) where
  mempty = Outward id

instance Semigroup (Inward a) where
  Inward f <> Inward g = Inward (g . f)

instance Monoid (Inward a) where
  mempty = Inward id

newtype Some = Some Bool

instance Semigroup Some where
  {-# INLINE (<>) #-}
  Some a <> Some b = Some (a || b)

instance Monoid Some where
  mempty = Some False

newtype Every = Every Bool

instance Semigroup Every where
  {-# INLINE (<>) #-}
  Every a <> Every b = Every (a && b)

instance Monoid Every where
  mempty = Every True

newtype Earliest a = Earliest (Maybe a)

instance Semigroup (Earliest a) where
  {-# INLINE (<>) #-}
  Earliest a <> Earliest b = Earliest (case a of Nothing -> b; _ -> a)

instance Monoid (Earliest a) where
  mempty = Earliest Nothing

newtype Added a = Added a

instance Num a => Semigroup (Added a) where
  {-# INLINE (<>) #-}
  Added a <> Added b = Added (a + b)

instance Num a => Monoid (Added a) where
  mempty = Added 0

newtype Multiplied a = Multiplied a

instance Num a => Semigroup (Multiplied a) where
  {-# INLINE (<>) #-}
  Multiplied a <> Multiplied b = Multiplied (a * b)

instance Num a => Monoid (Multiplied a) where
  mempty = Multiplied 1

newtype Greatest a = Greatest (Maybe a)

instance Ord a => Semigroup (Greatest a) where
  {-# INLINE (<>) #-}
  Greatest a <> Greatest b = Greatest (winner (>=) a b)

instance Ord a => Monoid (Greatest a) where
  mempty = Greatest Nothing

newtype Least a = Least (Maybe a)

instance Ord a => Semigroup (Least a) where
  {-# INLINE (<>) #-}
  Least a <> Least b = Least (winner (<=) a b)

instance Ord a => Monoid (Least a) where
  mempty = Least Nothing

winner :: (a -> a -> Bool) -> Maybe a -> Maybe a -> Maybe a
{-# INLINE winner #-}
winner _ a Nothing = a
winner _ Nothing b = b
winner beats (Just a) (Just b) = if beats a b then Just a else Just b
