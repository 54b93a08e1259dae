{-# LANGUAGE BangPatterns #-}

-- | The same maps as in "Data.HashMap.Lazy", with functions that evaluate each value that they store.
module Data.HashMap.Strict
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

import Data.HashMap.Lazy hiding
  ( adjust, alter, alterF, differenceWith, fromList, fromListWith, fromListWithKey, insert, insertWith, intersectionWith
  , intersectionWithKey, map, mapMaybe, mapMaybeWithKey, mapWithKey, singleton, traverseWithKey, unionWith, unionWithKey
  , update
  )
import qualified Data.HashMap.Lazy as Lazy
import Data.Hashable
import Lazuli.Entry (forced, forcedEntry)
import Lazuli.HashTrie
import Lazuli.Prim (Box (..))
import Prelude hiding (filter, foldl, foldr, lookup, map, null)

singleton :: Hashable k => k -> v -> HashMap k v
singleton key !x = Lazy.singleton key x

fromList :: (Eq k, Hashable k) => [(k, v)] -> HashMap k v
{-# INLINE fromList #-}
fromList entries = Lazy.fromList (fmap forcedEntry entries)

fromListWith :: (Eq k, Hashable k) => (v -> v -> v) -> [(k, v)] -> HashMap k v
{-# INLINE fromListWith #-}
fromListWith f entries = fromListWithKey (\_ -> f) entries

fromListWithKey :: (Eq k, Hashable k) => (k -> v -> v -> v) -> [(k, v)] -> HashMap k v
{-# INLINE fromListWithKey #-}
fromListWithKey f entries = collect (Box $!) (\key new old -> Box $! f key new old) entries

insert :: (Eq k, Hashable k) => k -> v -> HashMap k v -> HashMap k v
{-# INLINE insert #-}
insert key !x m = Lazy.insert key x m

insertWith :: (Eq k, Hashable k) => (v -> v -> v) -> k -> v -> HashMap k v -> HashMap k v
{-# INLINE insertWith #-}
insertWith f key x m = upsert key (\_ -> Box $! x) (\old -> Box $! f x old) m

adjust :: (Eq k, Hashable k) => (v -> v) -> k -> HashMap k v -> HashMap k v
{-# INLINE adjust #-}
adjust f key m = maybe m (\x -> insert key (f x) m) (lookup key m)

update :: (Eq k, Hashable k) => (a -> Maybe a) -> k -> HashMap k a -> HashMap k a
{-# INLINE update #-}
update f key m = alter (>>= f) key m

alter :: (Eq k, Hashable k) => (Maybe v -> Maybe v) -> k -> HashMap k v -> HashMap k v
{-# INLINE alter #-}
alter f key m = Lazy.alter (forced . f) key m

alterF :: (Functor f, Eq k, Hashable k) => (Maybe v -> f (Maybe v)) -> k -> HashMap k v -> f (HashMap k v)
{-# INLINE alterF #-}
alterF f key m = Lazy.alterF (fmap forced . f) key m

unionWith :: (Eq k, Hashable k) => (v -> v -> v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: (Eq k, Hashable k) => (k -> v -> v -> v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# INLINE unionWithKey #-}
unionWithKey f a b = unite (\key x y -> Box $! f key x y) a b

differenceWith :: (Eq k, Hashable k) => (v -> w -> Maybe v) -> HashMap k v -> HashMap k w -> HashMap k v
{-# INLINE differenceWith #-}
differenceWith f a b = Lazy.differenceWith (\x y -> forced (f x y)) a b

intersectionWith :: (Eq k, Hashable k) => (a -> b -> c) -> HashMap k a -> HashMap k b -> HashMap k c
{-# INLINE intersectionWith #-}
intersectionWith f a b = intersectionWithKey (\_ -> f) a b

intersectionWithKey :: (Eq k, Hashable k) => (k -> a -> b -> c) -> HashMap k a -> HashMap k b -> HashMap k c
{-# INLINE intersectionWithKey #-}
intersectionWithKey f a b = sift (\_ -> Nothing) (\key x y -> Just $! f key x y) a b

map :: (a -> b) -> HashMap k a -> HashMap k b
{-# INLINE map #-}
map f m = mapWithKey (\_ -> f) m

mapWithKey :: (k -> a -> b) -> HashMap k a -> HashMap k b
{-# INLINE mapWithKey #-}
mapWithKey f m = Lazy.mapMaybeWithKey (\key x -> Just $! f key x) m

traverseWithKey :: Applicative f => (k -> a -> f b) -> HashMap k a -> f (HashMap k b)
traverseWithKey f m = traverseLeaves (Box $!) f m

mapMaybe :: (a -> Maybe b) -> HashMap k a -> HashMap k b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (k -> a -> Maybe b) -> HashMap k a -> HashMap k b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = Lazy.mapMaybeWithKey (\key x -> forced (f key x)) m
