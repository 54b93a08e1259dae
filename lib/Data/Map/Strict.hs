{-# LANGUAGE BangPatterns #-}

-- | "Data.Map", with functions that evaluate each value that they store. The type is the same.
module Data.Map.Strict
  ( module Data.Map
  , singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith, fromAscListWithKey
  , fromDistinctAscList, fromDescList, fromDescListWith, fromDescListWithKey, fromDistinctDescList, insert
  , insertWith, insertWithKey, insertLookupWithKey, adjust, adjustWithKey, update, updateWithKey
  , updateLookupWithKey, alter, alterF, unionWith, unionWithKey, unionsWith, differenceWith, differenceWithKey
  , intersectionWith, intersectionWithKey, mergeWithKey, map, mapWithKey, traverseWithKey, traverseMaybeWithKey
  , mapAccum, mapAccumWithKey, mapAccumRWithKey, mapKeysWith, mapMaybe, mapMaybeWithKey, mapEither
  , mapEitherWithKey, updateAt, updateMin, updateMax, updateMinWithKey, updateMaxWithKey
  ) where

import Data.Map hiding
  ( singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith, fromAscListWithKey
  , fromDistinctAscList, fromDescList, fromDescListWith, fromDescListWithKey, fromDistinctDescList, insert
  , insertWith, insertWithKey, insertLookupWithKey, adjust, adjustWithKey, update, updateWithKey
  , updateLookupWithKey, alter, alterF, unionWith, unionWithKey, unionsWith, differenceWith, differenceWithKey
  , intersectionWith, intersectionWithKey, mergeWithKey, map, mapWithKey, traverseWithKey, traverseMaybeWithKey
  , mapAccum, mapAccumWithKey, mapAccumRWithKey, mapKeysWith, mapMaybe, mapMaybeWithKey, mapEither
  , mapEitherWithKey, updateAt, updateMin, updateMax, updateMinWithKey, updateMaxWithKey
  )
import qualified Data.Map as Lazy
import qualified Data.Foldable as Foldable
import Data.Traversable (mapAccumL, mapAccumR)
import Lazuli.Balance (Map (Tip))
import qualified Lazuli.Balance as Core
import Lazuli.Base (Located)
import Lazuli.Entry
import qualified Lazuli.List as List
import Lazuli.Prim (Box (..))
import Lazuli.Set (Set (..))
import qualified Lazuli.Tree as Core
import Prelude hiding (drop, filter, foldl, foldr, lookup, map, null, splitAt, take)

singleton :: k -> a -> Map k a
singleton key !x = Core.singleton key x

fromSet :: (k -> a) -> Set k -> Map k a
{-# INLINE fromSet #-}
fromSet f (Set tree) = Core.mapBoxed (\key _ -> Box $! f key) tree

fromList :: Ord k => [(k, a)] -> Map k a
fromList pairs = Core.fromEntries forcedEntry pairs

fromListWith :: Ord k => (a -> a -> a) -> [(k, a)] -> Map k a
{-# INLINE fromListWith #-}
fromListWith f pairs = fromListWithKey (\_ -> f) pairs

fromListWithKey :: Ord k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
{-# INLINE fromListWithKey #-}
fromListWithKey f pairs = Core.upsertAll (Box $!) (\key new old -> Box $! f key new old) Tip pairs

fromAscList :: Eq k => [(k, a)] -> Map k a
fromAscList pairs = fromAscListWith const pairs

fromAscListWith :: Eq k => (a -> a -> a) -> [(k, a)] -> Map k a
fromAscListWith f pairs = fromAscListWithKey (\_ -> f) pairs

fromAscListWithKey :: Eq k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
fromAscListWithKey f pairs = fromDistinctAscList (combineRuns (\key new old -> Box $! f key new old) pairs)

fromDistinctAscList :: [(k, a)] -> Map k a
fromDistinctAscList pairs = Core.fromDistinctAscList (List.map forcedEntry pairs)

fromDescList :: Eq k => [(k, a)] -> Map k a
fromDescList pairs = fromDescListWith const pairs

fromDescListWith :: Eq k => (a -> a -> a) -> [(k, a)] -> Map k a
fromDescListWith f pairs = fromDescListWithKey (\_ -> f) pairs

fromDescListWithKey :: Eq k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
fromDescListWithKey f pairs = fromDistinctDescList (combineRuns (\key new old -> Box $! f key new old) pairs)

fromDistinctDescList :: [(k, a)] -> Map k a
fromDistinctDescList pairs = Core.mirror (fromDistinctAscList pairs)

insert :: Ord k => k -> a -> Map k a -> Map k a
insert key !x m = Core.insert key x m

insertWith :: Ord k => (a -> a -> a) -> k -> a -> Map k a -> Map k a
{-# INLINE insertWith #-}
insertWith f key x m = insertWithKey (\_ -> f) key x m

insertWithKey :: Ord k => (k -> a -> a -> a) -> k -> a -> Map k a -> Map k a
{-# INLINE insertWithKey #-}
insertWithKey f key x m = Core.upsert key (Box $! x) (\old -> Box $! f key x old) m

insertLookupWithKey :: Ord k => (k -> a -> a -> a) -> k -> a -> Map k a -> (Maybe a, Map k a)
{-# INLINE insertLookupWithKey #-}
insertLookupWithKey f key x m = let !old = lookup key m; !new = insertWithKey f key x m in (old, new)

adjust :: Ord k => (a -> a) -> k -> Map k a -> Map k a
{-# INLINE adjust #-}
adjust f key m = adjustWithKey (\_ -> f) key m

adjustWithKey :: Ord k => (k -> a -> a) -> k -> Map k a -> Map k a
{-# INLINE adjustWithKey #-}
adjustWithKey f key m = updateWithKey (\k x -> Just (f k x)) key m

update :: Ord k => (a -> Maybe a) -> k -> Map k a -> Map k a
{-# INLINE update #-}
update f key m = updateWithKey (\_ -> f) key m

updateWithKey :: Ord k => (k -> a -> Maybe a) -> k -> Map k a -> Map k a
{-# INLINE updateWithKey #-}
updateWithKey f key m = Core.change key Nothing (\k x -> forced (f k x)) m

updateLookupWithKey :: Ord k => (k -> a -> Maybe a) -> k -> Map k a -> (Maybe a, Map k a)
updateLookupWithKey f key m =
  let !new = updateWithKey f key m in (maybe (lookup key m) Just (lookup key new), new)

alter :: Ord k => (Maybe a -> Maybe a) -> k -> Map k a -> Map k a
{-# INLINE alter #-}
alter f key m = Core.change key (forced (f Nothing)) (\_ x -> forced (f (Just x))) m

alterF :: (Functor f, Ord k) => (Maybe a -> f (Maybe a)) -> k -> Map k a -> f (Map k a)
alterF f key m = fmap (\result -> alter (const result) key m) (f (lookup key m))

unionWith :: Ord k => (a -> a -> a) -> Map k a -> Map k a -> Map k a
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: Ord k => (k -> a -> a -> a) -> Map k a -> Map k a -> Map k a
{-# INLINE unionWithKey #-}
unionWithKey f a b = Core.unite (\key x y -> Box $! f key x y) a b

unionsWith :: (Foldable f, Ord k) => (a -> a -> a) -> f (Map k a) -> Map k a
{-# INLINE unionsWith #-}
unionsWith f maps = Foldable.foldl' (unionWith f) Tip maps

differenceWith :: Ord k => (a -> b -> Maybe a) -> Map k a -> Map k b -> Map k a
differenceWith f a b = differenceWithKey (\_ -> f) a b

differenceWithKey :: Ord k => (k -> a -> b -> Maybe a) -> Map k a -> Map k b -> Map k a
differenceWithKey f a b = mergeWithKey f id (const Tip) a b

intersectionWith :: Ord k => (a -> b -> c) -> Map k a -> Map k b -> Map k c
{-# INLINE intersectionWith #-}
intersectionWith f a b = intersectionWithKey (\_ -> f) a b

intersectionWithKey :: Ord k => (k -> a -> b -> c) -> Map k a -> Map k b -> Map k c
{-# INLINE intersectionWithKey #-}
intersectionWithKey f a b = mergeWithKey (\key x y -> Just (f key x y)) (const Tip) (const Tip) a b

mergeWithKey ::
  Ord k => (k -> a -> b -> Maybe c) -> (Map k a -> Map k c) -> (Map k b -> Map k c) -> Map k a -> Map k b -> Map k c
{-# INLINE mergeWithKey #-}
mergeWithKey f onlyFirst onlySecond a b = Core.merge (\key x y -> forced (f key x y)) onlyFirst onlySecond a b

map :: (a -> b) -> Map k a -> Map k b
{-# INLINE map #-}
map f m = mapWithKey (\_ -> f) m

mapWithKey :: (k -> a -> b) -> Map k a -> Map k b
{-# INLINE mapWithKey #-}
mapWithKey f m = Core.mapBoxed (\key x -> Box $! f key x) m

traverseWithKey :: Applicative f => (k -> a -> f b) -> Map k a -> f (Map k b)
traverseWithKey f m = Core.traverseBoxed (\key x -> (Box $!) <$> f key x) m

traverseMaybeWithKey :: Applicative f => (k -> a -> f (Maybe b)) -> Map k a -> f (Map k b)
traverseMaybeWithKey f m = mapMaybe id <$> traverseWithKey f m

mapAccum :: (s -> a -> (s, b)) -> s -> Map k a -> (s, Map k b)
mapAccum f start m = mapAccumWithKey (\s _ -> f s) start m

mapAccumWithKey, mapAccumRWithKey :: (s -> k -> a -> (s, b)) -> s -> Map k a -> (s, Map k b)
mapAccumWithKey f start m = map id <$> mapAccumL (\s (key, x) -> f s key x) start (Lazy.mapWithKey (,) m)
mapAccumRWithKey f start m = map id <$> mapAccumR (\s (key, x) -> f s key x) start (Lazy.mapWithKey (,) m)

mapKeysWith :: Ord j => (a -> a -> a) -> (k -> j) -> Map k a -> Map j a
mapKeysWith combine f m = fromListWith combine [(f key, x) | (key, x) <- toAscList m]

mapMaybe :: (a -> Maybe b) -> Map k a -> Map k b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (k -> a -> Maybe b) -> Map k a -> Map k b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = Core.mapMaybeWithKey (\key x -> forced (f key x)) m

mapEither :: (a -> Either b c) -> Map k a -> (Map k b, Map k c)
mapEither f m = mapEitherWithKey (\_ -> f) m

mapEitherWithKey :: (k -> a -> Either b c) -> Map k a -> (Map k b, Map k c)
mapEitherWithKey f m = (lefts, rights)
  where
    !results = Core.mapBoxed (\key x -> Box $! f key x) m
    !lefts = mapMaybe (either Just (const Nothing)) results
    !rights = mapMaybe (either (const Nothing) Just) results

updateAt :: Located => (k -> a -> Maybe a) -> Int -> Map k a -> Map k a
updateAt f i m = Core.changeAt (\key x -> forced (f key x)) i m

updateMin, updateMax :: (a -> Maybe a) -> Map k a -> Map k a
updateMin f m = updateMinWithKey (\_ -> f) m
updateMax f m = updateMaxWithKey (\_ -> f) m

updateMinWithKey, updateMaxWithKey :: (k -> a -> Maybe a) -> Map k a -> Map k a
updateMinWithKey f m = if null m then m else updateAt f 0 m
updateMaxWithKey f m = if null m then m else updateAt f (size m - 1) m
