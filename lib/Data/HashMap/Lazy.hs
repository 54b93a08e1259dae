-- | Maps by hash, whose values are lazy.
module Data.HashMap.Lazy
  ( HashMap
    -- * Building
  , empty, singleton, fromList, fromListWith, fromListWithKey
    -- * One key
  , member, lookup, (!), (!?), findWithDefault, lookupDefault, insert, insertWith, delete, adjust, update, alter, alterF
    -- * Combining
  , union, unionWith, unionWithKey, unions, difference, differenceWith, intersection, intersectionWith
  , intersectionWithKey, compose, isSubmapOf, isSubmapOfBy
    -- * Transforming
  , map, mapWithKey, traverseWithKey, mapKeys, filter, filterWithKey, mapMaybe, mapMaybeWithKey
    -- * Folding
  , null, size, toList, keys, elems, keysSet, foldr, foldl, foldr', foldl', foldrWithKey, foldlWithKey, foldrWithKey'
  , foldlWithKey', foldMapWithKey
  ) where

import qualified Data.Foldable as Foldable
import Data.HashSet (HashSet, fromMap)
import Data.Hashable
import Lazuli.Base (Located)
import Lazuli.HashTrie
import Lazuli.Prim (Box (..))
import qualified Lazuli.IsList as Exts
import Lazuli.Stack (HasCallStack)
import Prelude hiding (filter, foldl, foldr, lookup, map, null)

infixl 9 !

empty :: HashMap k v
empty = Empty

singleton :: Hashable k => k -> v -> HashMap k v
singleton key x = Leaf (hash key) key x

fromList :: (Eq k, Hashable k) => [(k, v)] -> HashMap k v
{-# INLINE fromList #-}
fromList entries = collect Box (\_ new _ -> Box new) entries

fromListWith :: (Eq k, Hashable k) => (v -> v -> v) -> [(k, v)] -> HashMap k v
{-# INLINE fromListWith #-}
fromListWith f entries = fromListWithKey (\_ -> f) entries

fromListWithKey :: (Eq k, Hashable k) => (k -> v -> v -> v) -> [(k, v)] -> HashMap k v
{-# INLINE fromListWithKey #-}
fromListWithKey f entries = collect Box (\key new old -> Box (f key new old)) entries

-- One key

member :: (Eq k, Hashable k) => k -> HashMap k a -> Bool
member key m = search (hash key) key m False (\_ -> True)

lookup :: (Eq k, Hashable k) => k -> HashMap k v -> Maybe v
lookup key m = search (hash key) key m Nothing Just

(!) :: (Located, HasCallStack, Eq k, Hashable k) => HashMap k v -> k -> v
{-# INLINE (!) #-}
m ! key = findWithDefault (error "Data.HashMap.(!): key not found") key m

(!?) :: (Eq k, Hashable k) => HashMap k v -> k -> Maybe v
{-# INLINE (!?) #-}
m !? key = lookup key m

findWithDefault, lookupDefault :: (Eq k, Hashable k) => v -> k -> HashMap k v -> v
{-# INLINE findWithDefault #-}
{-# INLINE lookupDefault #-}
findWithDefault absent key m = maybe absent id (lookup key m)
lookupDefault absent key m = findWithDefault absent key m

insert :: (Eq k, Hashable k) => k -> v -> HashMap k v -> HashMap k v
insert key x m = upsert key (\_ -> Box x) (\_ -> Box x) m

insertWith :: (Eq k, Hashable k) => (v -> v -> v) -> k -> v -> HashMap k v -> HashMap k v
{-# INLINE insertWith #-}
insertWith f key x m = upsert key (\_ -> Box x) (\old -> Box (f x old)) m

delete :: (Eq k, Hashable k) => k -> HashMap k v -> HashMap k v
delete = remove

adjust :: (Eq k, Hashable k) => (v -> v) -> k -> HashMap k v -> HashMap k v
{-# INLINE adjust #-}
adjust f key m = maybe m (\x -> insert key (f x) m) (lookup key m)

update :: (Eq k, Hashable k) => (a -> Maybe a) -> k -> HashMap k a -> HashMap k a
{-# INLINE update #-}
update f key m = alter (>>= f) key m

alter :: (Eq k, Hashable k) => (Maybe v -> Maybe v) -> k -> HashMap k v -> HashMap k v
{-# INLINE alter #-}
alter f key m = maybe (delete key m) (\x -> insert key x m) (f $! lookup key m)

alterF :: (Functor f, Eq k, Hashable k) => (Maybe v -> f (Maybe v)) -> k -> HashMap k v -> f (HashMap k v)
{-# INLINE alterF #-}
alterF f key m = fmap (maybe (delete key m) (\x -> insert key x m)) (f (lookup key m))

-- Combining

union :: (Eq k, Hashable k) => HashMap k v -> HashMap k v -> HashMap k v
union = (<>)

unionWith :: (Eq k, Hashable k) => (v -> v -> v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: (Eq k, Hashable k) => (k -> v -> v -> v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# INLINE unionWithKey #-}
unionWithKey f a b = unite (\key x y -> Box (f key x y)) a b

unions :: (Eq k, Hashable k) => [HashMap k v] -> HashMap k v
unions = Foldable.foldl' union empty

difference, intersection :: (Eq k, Hashable k) => HashMap k v -> HashMap k w -> HashMap k v
difference a b = sift Just (\_ _ _ -> Nothing) a b
intersection a b = sift (\_ -> Nothing) (\_ x _ -> Just x) a b

differenceWith :: (Eq k, Hashable k) => (v -> w -> Maybe v) -> HashMap k v -> HashMap k w -> HashMap k v
{-# INLINE differenceWith #-}
differenceWith f a b = sift Just (\_ -> f) a b

intersectionWith :: (Eq k, Hashable k) => (a -> b -> c) -> HashMap k a -> HashMap k b -> HashMap k c
{-# INLINE intersectionWith #-}
intersectionWith f a b = intersectionWithKey (\_ -> f) a b

intersectionWithKey :: (Eq k, Hashable k) => (k -> a -> b -> c) -> HashMap k a -> HashMap k b -> HashMap k c
{-# INLINE intersectionWithKey #-}
intersectionWithKey f a b = sift (\_ -> Nothing) (\key x y -> Just (f key x y)) a b

compose :: (Eq b, Hashable b) => HashMap b c -> HashMap a b -> HashMap a c
compose outer inner = if null outer then empty else mapMaybe (`lookup` outer) inner

isSubmapOf :: (Eq k, Hashable k, Eq v) => HashMap k v -> HashMap k v -> Bool
isSubmapOf a b = isSubmapOfBy (==) a b

isSubmapOfBy :: (Eq k, Hashable k) => (a -> b -> Bool) -> HashMap k a -> HashMap k b -> Bool
isSubmapOfBy related a b = isWithin (\_ _ -> True) a b && isWithin related a b

-- Transforming

map :: (a -> b) -> HashMap k a -> HashMap k b
{-# INLINE map #-}
map f m = fmap f m

mapWithKey :: (k -> a -> b) -> HashMap k a -> HashMap k b
{-# INLINE mapWithKey #-}
mapWithKey f m = mapMaybeWithKey (\key x -> Just (f key x)) m

traverseWithKey :: Applicative f => (k -> a -> f b) -> HashMap k a -> f (HashMap k b)
traverseWithKey f m = traverseLeaves Box f m

mapKeys :: (Eq l, Hashable l) => (k -> l) -> HashMap k v -> HashMap l v
mapKeys f m = fromList (listOf (\key x -> (f key, x)) m)

filter :: (v -> Bool) -> HashMap k v -> HashMap k v
{-# INLINE filter #-}
filter keep m = filterWithKey (\_ -> keep) m

filterWithKey :: (k -> v -> Bool) -> HashMap k v -> HashMap k v
{-# INLINE filterWithKey #-}
filterWithKey keep m = mapMaybeWithKey (\key x -> if keep key x then Just x else Nothing) m

mapMaybe :: (a -> Maybe b) -> HashMap k a -> HashMap k b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (k -> a -> Maybe b) -> HashMap k a -> HashMap k b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = rebuild (\code key x -> maybe Empty (Leaf code key) (f key x)) m

-- Folding

null :: HashMap k v -> Bool
null = Foldable.null

size :: HashMap k v -> Int
size = length

toList :: HashMap k v -> [(k, v)]
{-# INLINE toList #-}
toList m = listOf (,) m

keys :: HashMap k v -> [k]
{-# INLINE keys #-}
keys m = listOf const m

elems :: HashMap k v -> [v]
{-# INLINE elems #-}
elems m = Foldable.toList m

keysSet :: HashMap k a -> HashSet k
keysSet m = fromMap (map (\_ -> ()) m)

foldr, foldr' :: (v -> a -> a) -> a -> HashMap k v -> a
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
foldr f end m = foldrWithKey (\_ -> f) end m
foldr' f end m = foldrWithKey' (\_ -> f) end m

foldl, foldl' :: (a -> v -> a) -> a -> HashMap k v -> a
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start m = foldlWithKey (\acc _ x -> f acc x) start m
foldl' f start m = foldlWithKey' (\acc _ x -> f acc x) start m

foldrWithKey, foldrWithKey' :: (k -> v -> a -> a) -> a -> HashMap k v -> a
{-# INLINE foldrWithKey #-}
{-# INLINE foldrWithKey' #-}
foldrWithKey f end m = foldRight (\_ -> f) end m
foldrWithKey' f end m = Foldable.foldl' (\acc (key, x) -> f key x acc) end (reverse (toList m))

foldlWithKey, foldlWithKey' :: (a -> k -> v -> a) -> a -> HashMap k v -> a
{-# INLINE foldlWithKey #-}
{-# INLINE foldlWithKey' #-}
foldlWithKey f start m = Foldable.foldl (\acc (key, x) -> f acc key x) start (toList m)
foldlWithKey' f start m = foldStrictly (\acc _ key x -> f acc key x) start m

foldMapWithKey :: Monoid m => (k -> v -> m) -> HashMap k v -> m
foldMapWithKey = foldNested

instance (Eq k, Hashable k) => Exts.IsList (HashMap k v) where
  type Item (HashMap k v) = (k, v)
  fromList = fromList
  toList = toList
