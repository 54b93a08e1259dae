-- | Sets by hash.
module Data.HashSet
  ( HashSet, empty, singleton, fromList, toList, fromMap, toMap, null, size, member, insert, delete, union, unions
  , difference, intersection, isSubsetOf, map, filter, foldr, foldl'
  ) where

import Control.DeepSeq (NFData)
import qualified Data.Foldable as Foldable
import Data.Hashable
import Lazuli.HashTrie
import Lazuli.Prim (Box (..))
import qualified Lazuli.IsList as Exts
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)
import Prelude hiding (filter, foldr, map, null)

newtype HashSet a = HashSet (HashMap a ()) deriving newtype (Eq, Ord, Hashable, NFData, Semigroup, Monoid)

instance Show a => Show (HashSet a) where
  showsPrec precedence set = showParen (precedence > 10) (showString "fromList " . shows (toList set))

instance (Eq a, Hashable a, Read a) => Read (HashSet a) where
  readPrec = readApplied "fromList" fromList
  readListPrec = readListPrecDefault

instance Foldable HashSet where
  foldr = foldr
  foldl f start set = foldl f start (toList set)
  foldl' = foldl'
  foldMap f (HashSet m) = foldNested (\x _ -> f x) m
  toList = toList
  null = null

empty :: HashSet a
empty = HashSet Empty

singleton :: Hashable a => a -> HashSet a
singleton x = HashSet (Leaf (hash x) x ())

fromList :: (Eq a, Hashable a) => [a] -> HashSet a
{-# INLINE fromList #-}
fromList xs = HashSet (collectBy (\_ old -> old) Box (\_ new _ -> Box new) [(x, ()) | x <- xs])

toList :: HashSet a -> [a]
{-# INLINE toList #-}
toList (HashSet m) = listOf const m

fromMap :: HashMap a () -> HashSet a
fromMap = HashSet

toMap :: HashSet a -> HashMap a ()
toMap (HashSet m) = m

null :: HashSet a -> Bool
null (HashSet m) = Foldable.null m

size :: HashSet a -> Int
size (HashSet m) = length m

member :: (Eq a, Hashable a) => a -> HashSet a -> Bool
member x (HashSet m) = search (hash x) x m False (\_ -> True)

insert, delete :: (Eq a, Hashable a) => a -> HashSet a -> HashSet a
insert x (HashSet m) = HashSet (searchBy (\_ -> Empty) code x m (change code x (Leaf code x) (Leaf code) m) (\_ -> m))
  where
    code = hash x
delete x (HashSet m) = HashSet (remove x m)

union, difference, intersection :: (Eq a, Hashable a) => HashSet a -> HashSet a -> HashSet a
union = (<>)
difference (HashSet a) (HashSet b) = HashSet (sift Just (\_ _ _ -> Nothing) a b)
intersection (HashSet a) (HashSet b) = HashSet (sift (\_ -> Nothing) (\_ x _ -> Just x) a b)

unions :: (Eq a, Hashable a) => [HashSet a] -> HashSet a
unions = Foldable.foldl' union empty

isSubsetOf :: (Eq a, Hashable a) => HashSet a -> HashSet a -> Bool
isSubsetOf (HashSet a) (HashSet b) = isWithin (\_ _ -> True) a b

map :: (Hashable b, Eq b) => (a -> b) -> HashSet a -> HashSet b
{-# INLINE map #-}
map f set = fromList (fmap f (toList set))

filter :: (a -> Bool) -> HashSet a -> HashSet a
{-# INLINE filter #-}
filter keep (HashSet m) = HashSet (rebuild (\code x _ -> if keep x then Leaf code x () else Empty) m)

foldr :: (b -> a -> a) -> a -> HashSet b -> a
{-# INLINE foldr #-}
foldr f end (HashSet m) = foldRight (\_ x _ rest -> f x rest) end m

foldl' :: (a -> b -> a) -> a -> HashSet b -> a
{-# INLINE foldl' #-}
foldl' f start (HashSet m) = foldStrictly (\acc _ x _ -> f acc x) start m

instance (Eq a, Hashable a) => Exts.IsList (HashSet a) where
  type Item (HashSet a) = a
  fromList = fromList
  toList = toList
