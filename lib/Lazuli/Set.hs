-- | The type Set, a map to unit, and its instances.
module Lazuli.Set (Set (..), toAscList) where

import Control.DeepSeq (NFData (..))
import Data.Foldable (Foldable (..))
import Lazuli.Balance
import Lazuli.Base (build)
import Lazuli.Monad (Semigroup (..), stimesIdempotentMonoid)
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)
import qualified Lazuli.Tree as Tree

newtype Set a = Set (Map a ())

toAscList :: Set a -> [a]
{-# INLINE toAscList #-}
toAscList set = build (\cons nil -> foldr cons nil set)

instance Eq a => Eq (Set a) where
  Set a == Set b = size a == size b && Tree.compareEntries (\x _ y _ -> if x == y then EQ else LT) a b == EQ

instance Ord a => Ord (Set a) where
  compare (Set a) (Set b) = Tree.compareEntries (\x _ y _ -> compare x y) a b

instance Show a => Show (Set a) where
  showsPrec precedence set = showParen (precedence > 10) (showString "fromList " . shows (toAscList set))

instance (Ord a, Read a) => Read (Set a) where
  readPrec = readApplied "fromList" (Set . Tree.fromEntries (\x -> (x, ())))
  readListPrec = readListPrecDefault

instance Ord a => Semigroup (Set a) where
  Set a <> Set b = Set (Tree.union a b)
  stimes = stimesIdempotentMonoid

instance Ord a => Monoid (Set a) where
  mempty = Set Tip
  mconcat = foldl' (<>) mempty

instance Foldable Set where
  {-# INLINE foldr #-}
  {-# INLINE foldl' #-}
  {-# INLINE foldr' #-}
  {-# INLINE toList #-}
  foldr f end (Set tree) = Tree.foldAscending (\x _ -> f x) end tree
  foldl f start (Set tree) = Tree.foldDescending (\x _ acc -> f acc x) start tree
  foldl' f start (Set tree) = Tree.foldStrictly (\acc x _ -> f acc x) start tree
  foldr' f end (Set tree) = Tree.foldBackStrictly (\acc x _ -> f x acc) end tree
  foldMap f (Set tree) = Tree.foldMapWithKey (\x _ -> f x) tree
  toList set = toAscList set
  length (Set tree) = size tree
  null (Set tree) = null tree
  minimum (Set tree) = least tree Tree.noEntry const
  maximum (Set tree) = greatest tree Tree.noEntry const

instance NFData a => NFData (Set a) where
  rnf (Set tree) = rnf tree
