{-# LANGUAGE BangPatterns #-}

-- | "Data.IntMap", with functions that evaluate each value that they store. The type is the same.
module Data.IntMap.Strict
  ( module Data.IntMap
  , singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith, fromAscListWithKey
  , fromDistinctAscList, insert, insertWith, insertWithKey, insertLookupWithKey, adjust, adjustWithKey, update
  , updateWithKey, updateLookupWithKey, alter, alterF, unionWith, unionWithKey, unionsWith, differenceWith
  , differenceWithKey, intersectionWith, intersectionWithKey, mergeWithKey, map, mapWithKey, traverseWithKey
  , traverseMaybeWithKey, mapAccum, mapAccumWithKey, mapAccumRWithKey, mapKeysWith, mapMaybe, mapMaybeWithKey
  , mapEither, mapEitherWithKey, updateMin, updateMax, updateMinWithKey, updateMaxWithKey
  ) where

import Data.IntMap hiding
  ( singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith, fromAscListWithKey
  , fromDistinctAscList, insert, insertWith, insertWithKey, insertLookupWithKey, adjust, adjustWithKey, update
  , updateWithKey, updateLookupWithKey, alter, alterF, unionWith, unionWithKey, unionsWith, differenceWith
  , differenceWithKey, intersectionWith, intersectionWithKey, mergeWithKey, map, mapWithKey, traverseWithKey
  , traverseMaybeWithKey, mapAccum, mapAccumWithKey, mapAccumRWithKey, mapKeysWith, mapMaybe, mapMaybeWithKey
  , mapEither, mapEitherWithKey, updateMin, updateMax, updateMinWithKey, updateMaxWithKey
  )
import qualified Data.IntMap as Lazy
import qualified Data.Foldable as Foldable
import Data.Traversable (mapAccumL, mapAccumR)
import Lazuli.Entry
import Lazuli.IntSet (IntSet)
import qualified Lazuli.IntSet as IntSet
import qualified Lazuli.List as List
import Lazuli.Prim (Box (..))
import Lazuli.Radix (IntMap (Tip))
import qualified Lazuli.Trie as Core
import Lazuli.TrieDraft (upsertAll)
import Prelude hiding (filter, foldl, foldr, lookup, map, null)

singleton :: Key -> a -> IntMap a
singleton key !x = Core.singleton key x

fromSet :: (Key -> a) -> IntSet -> IntMap a
{-# INLINE fromSet #-}
fromSet f set = Core.fromEntries (\key -> forcedEntry (key, f key)) (IntSet.toAscList set)

fromList :: [(Key, a)] -> IntMap a
fromList pairs = Core.fromEntries forcedEntry pairs

fromListWith :: (a -> a -> a) -> [(Key, a)] -> IntMap a
{-# INLINE fromListWith #-}
fromListWith f pairs = fromListWithKey (\_ -> f) pairs

fromListWithKey :: (Key -> a -> a -> a) -> [(Key, a)] -> IntMap a
{-# INLINE fromListWithKey #-}
fromListWithKey f pairs = upsertAll (Box $!) (\key new old -> Box $! f key new old) pairs

fromAscList :: [(Key, a)] -> IntMap a
fromAscList pairs = fromAscListWith const pairs

fromAscListWith :: (a -> a -> a) -> [(Key, a)] -> IntMap a
fromAscListWith f pairs = fromAscListWithKey (\_ -> f) pairs

fromAscListWithKey :: (Key -> a -> a -> a) -> [(Key, a)] -> IntMap a
fromAscListWithKey f pairs = fromDistinctAscList (combineRuns (\key new old -> Box $! f key new old) pairs)

fromDistinctAscList :: [(Key, a)] -> IntMap a
fromDistinctAscList pairs = fromList pairs

insert :: Key -> a -> IntMap a -> IntMap a
insert key !x m = Core.insert key x m

insertWith :: (a -> a -> a) -> Key -> a -> IntMap a -> IntMap a
{-# INLINE insertWith #-}
insertWith f key x m = insertWithKey (\_ -> f) key x m

insertWithKey :: (Key -> a -> a -> a) -> Key -> a -> IntMap a -> IntMap a
{-# INLINE insertWithKey #-}
insertWithKey f key x m = Core.upsert key (Box $! x) (\old -> Box $! f key x old) m

insertLookupWithKey :: (Key -> a -> a -> a) -> Key -> a -> IntMap a -> (Maybe a, IntMap a)
{-# INLINE insertLookupWithKey #-}
insertLookupWithKey f key x m = let !old = lookup key m; !new = insertWithKey f key x m in (old, new)

adjust :: (a -> a) -> Key -> IntMap a -> IntMap a
{-# INLINE adjust #-}
adjust f key m = adjustWithKey (\_ -> f) key m

adjustWithKey :: (Key -> a -> a) -> Key -> IntMap a -> IntMap a
{-# INLINE adjustWithKey #-}
adjustWithKey f key m = updateWithKey (\k x -> Just (f k x)) key m

update :: (a -> Maybe a) -> Key -> IntMap a -> IntMap a
{-# INLINE update #-}
update f key m = updateWithKey (\_ -> f) key m

updateWithKey :: (Key -> a -> Maybe a) -> Key -> IntMap a -> IntMap a
{-# INLINE updateWithKey #-}
updateWithKey f key m = Core.change key Nothing (\k x -> forced (f k x)) m

updateLookupWithKey :: (Key -> a -> Maybe a) -> Key -> IntMap a -> (Maybe a, IntMap a)
updateLookupWithKey f key m = let !old = lookup key m; !new = updateWithKey f key m in (old, new)

alter :: (Maybe a -> Maybe a) -> Key -> IntMap a -> IntMap a
{-# INLINE alter #-}
alter f key m = Core.change key (forced (f Nothing)) (\_ x -> forced (f (Just x))) m

alterF :: Functor f => (Maybe a -> f (Maybe a)) -> Key -> IntMap a -> f (IntMap a)
alterF f key m = fmap (\result -> alter (const result) key m) (f (lookup key m))

unionWith :: (a -> a -> a) -> IntMap a -> IntMap a -> IntMap a
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: (Key -> a -> a -> a) -> IntMap a -> IntMap a -> IntMap a
{-# INLINE unionWithKey #-}
unionWithKey f a b = Core.unite (\key x y -> Box $! f key x y) a b

unionsWith :: Foldable f => (a -> a -> a) -> f (IntMap a) -> IntMap a
{-# INLINE unionsWith #-}
unionsWith f maps = Foldable.foldl' (unionWith f) Tip maps

differenceWith :: (a -> b -> Maybe a) -> IntMap a -> IntMap b -> IntMap a
differenceWith f a b = differenceWithKey (\_ -> f) a b

differenceWithKey :: (Key -> a -> b -> Maybe a) -> IntMap a -> IntMap b -> IntMap a
differenceWithKey f a b = mergeWithKey f id (const Tip) a b

intersectionWith :: (a -> b -> c) -> IntMap a -> IntMap b -> IntMap c
{-# INLINE intersectionWith #-}
intersectionWith f a b = intersectionWithKey (\_ -> f) a b

intersectionWithKey :: (Key -> a -> b -> c) -> IntMap a -> IntMap b -> IntMap c
{-# INLINE intersectionWithKey #-}
intersectionWithKey f a b = mergeWithKey (\key x y -> Just (f key x y)) (const Tip) (const Tip) a b

mergeWithKey ::
  (Key -> a -> b -> Maybe c) -> (IntMap a -> IntMap c) -> (IntMap b -> IntMap c) -> IntMap a -> IntMap b -> IntMap c
{-# INLINE mergeWithKey #-}
mergeWithKey f onlyFirst onlySecond a b = Core.merge (\key x y -> forced (f key x y)) onlyFirst onlySecond a b

map :: (a -> b) -> IntMap a -> IntMap b
{-# INLINE map #-}
map f m = mapWithKey (\_ -> f) m

mapWithKey :: (Key -> a -> b) -> IntMap a -> IntMap b
{-# INLINE mapWithKey #-}
mapWithKey f m = Core.mapBoxed (\key x -> Box $! f key x) m

traverseWithKey :: Applicative f => (Key -> a -> f b) -> IntMap a -> f (IntMap b)
traverseWithKey f m = Core.traverseBoxed (\key x -> (Box $!) <$> f key x) m

traverseMaybeWithKey :: Applicative f => (Key -> a -> f (Maybe b)) -> IntMap a -> f (IntMap b)
traverseMaybeWithKey f m = mapMaybe id <$> traverseWithKey f m

mapAccum :: (s -> a -> (s, b)) -> s -> IntMap a -> (s, IntMap b)
mapAccum f start m = mapAccumWithKey (\s _ -> f s) start m

mapAccumWithKey, mapAccumRWithKey :: (s -> Key -> a -> (s, b)) -> s -> IntMap a -> (s, IntMap b)
mapAccumWithKey f start m = map id <$> mapAccumL (\s (key, x) -> f s key x) start (Lazy.mapWithKey (,) m)
mapAccumRWithKey f start m = map id <$> mapAccumR (\s (key, x) -> f s key x) start (Lazy.mapWithKey (,) m)

mapKeysWith :: (a -> a -> a) -> (Key -> Key) -> IntMap a -> IntMap a
mapKeysWith combine f m = fromListWith combine [(f key, x) | (key, x) <- toAscList m]

mapMaybe :: (a -> Maybe b) -> IntMap a -> IntMap b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (Key -> a -> Maybe b) -> IntMap a -> IntMap b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = Core.mapMaybeWithKey (\key x -> forced (f key x)) m

mapEither :: (a -> Either b c) -> IntMap a -> (IntMap b, IntMap c)
mapEither f m = mapEitherWithKey (\_ -> f) m

mapEitherWithKey :: (Key -> a -> Either b c) -> IntMap a -> (IntMap b, IntMap c)
mapEitherWithKey f m = (lefts, rights)
  where
    !results = Core.mapBoxed (\key x -> Box $! f key x) m
    !lefts = mapMaybe (either Just (const Nothing)) results
    !rights = mapMaybe (either (const Nothing) Just) results

updateMin, updateMax :: (a -> Maybe a) -> IntMap a -> IntMap a
updateMin f m = updateMinWithKey (\_ -> f) m
updateMax f m = updateMaxWithKey (\_ -> f) m

updateMinWithKey, updateMaxWithKey :: (Key -> a -> Maybe a) -> IntMap a -> IntMap a
updateMinWithKey f m = updateWithKey f (fst (findMin m)) m
updateMaxWithKey f m = updateWithKey f (fst (findMax m)) m
