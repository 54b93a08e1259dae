{-# LANGUAGE BangPatterns #-}

-- | Maps from Ints to lazy values.
module Data.IntMap
  ( IntMap, Key
    -- * Building
  , empty, singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith
  , fromAscListWithKey, fromDistinctAscList
    -- * Updating
  , insert, insertWith, insertWithKey, insertLookupWithKey, delete, adjust, adjustWithKey, update, updateWithKey
  , updateLookupWithKey, alter, alterF
    -- * Querying
  , lookup, (!?), (!), findWithDefault, member, notMember, lookupLT, lookupLE, lookupGT, lookupGE, null, size
  , isSubmapOf, isProperSubmapOf, isSubmapOfBy, isProperSubmapOfBy, disjoint
    -- * Combining
  , union, unionWith, unionWithKey, unions, unionsWith, difference, (\\), differenceWith, differenceWithKey
  , intersection, intersectionWith, intersectionWithKey, mergeWithKey, compose
    -- * Mapping
  , map, mapWithKey, traverseWithKey, traverseMaybeWithKey, mapAccum, mapAccumWithKey, mapAccumRWithKey, mapKeys
  , mapKeysWith, mapKeysMonotonic
    -- * Folding
  , foldr, foldr', foldl, foldl', foldrWithKey, foldrWithKey', foldlWithKey, foldlWithKey', foldMapWithKey
    -- * Lists and sets
  , elems, keys, keysSet, toAscList, assocs, toList, toDescList
    -- * Filtering and splitting
  , filter, filterWithKey, restrictKeys, withoutKeys, partition, partitionWithKey, mapMaybe, mapMaybeWithKey
  , mapEither, mapEitherWithKey, split, splitLookup
    -- * Least and greatest
  , lookupMin, lookupMax, findMin, findMax, deleteMin, deleteMax, deleteFindMin, deleteFindMax, updateMin
  , updateMax, updateMinWithKey, updateMaxWithKey, minView, maxView, minViewWithKey, maxViewWithKey
  ) where

import qualified Data.Foldable as Foldable
import Data.Maybe (fromMaybe)
import Data.Traversable (mapAccumL, mapAccumR)
import Lazuli.Base (Located (..), build)
import Lazuli.Entry
import Lazuli.IntSet (IntSet, Key)
import qualified Lazuli.IntSet as IntSet
import qualified Lazuli.List as List
import Lazuli.Prim (Box (..), Bytes)
import Lazuli.Radix (IntMap (Tip))
import Lazuli.Text (failAt)
import Lazuli.Trie
  ( delete, deleteMax, deleteMin, difference, disjoint, elems, greatest, insert, intersection
  , isSubmapOfBy, least, singleton, size, toAscList, union
  )
import qualified Lazuli.Trie as Core
import Lazuli.TrieDraft (upsertAll)
import Prelude hiding (filter, foldl, foldr, lookup, map, null)

infixl 9 !, !?, \\

-- Building

empty :: IntMap a
empty = Tip

fromSet :: (Key -> a) -> IntSet -> IntMap a
{-# INLINE fromSet #-}
fromSet f set = Core.fromEntries (\key -> (key, f key)) (IntSet.toAscList set)

fromList :: [(Key, a)] -> IntMap a
fromList pairs = Core.fromEntries id pairs

fromListWith :: (a -> a -> a) -> [(Key, a)] -> IntMap a
{-# INLINE fromListWith #-}
fromListWith f pairs = fromListWithKey (\_ -> f) pairs

fromListWithKey :: (Key -> a -> a -> a) -> [(Key, a)] -> IntMap a
{-# INLINE fromListWithKey #-}
fromListWithKey f pairs = upsertAll Box (\key new old -> Box (f key new old)) pairs

fromAscList :: [(Key, a)] -> IntMap a
fromAscList pairs = fromAscListWith const pairs

fromAscListWith :: (a -> a -> a) -> [(Key, a)] -> IntMap a
fromAscListWith f pairs = fromAscListWithKey (\_ -> f) pairs

fromAscListWithKey :: (Key -> a -> a -> a) -> [(Key, a)] -> IntMap a
fromAscListWithKey f pairs = fromDistinctAscList (combineRuns (\key new old -> Box (f key new old)) pairs)

fromDistinctAscList :: [(Key, a)] -> IntMap a
fromDistinctAscList pairs = fromList pairs

-- Updating

insertWith :: (a -> a -> a) -> Key -> a -> IntMap a -> IntMap a
{-# INLINE insertWith #-}
insertWith f key x m = insertWithKey (\_ -> f) key x m

insertWithKey :: (Key -> a -> a -> a) -> Key -> a -> IntMap a -> IntMap a
{-# INLINE insertWithKey #-}
insertWithKey f key x m = Core.upsert key (Box x) (\old -> Box (f key x old)) m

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
updateWithKey f key m = Core.change key Nothing (\k x -> f k x) m

updateLookupWithKey :: (Key -> a -> Maybe a) -> Key -> IntMap a -> (Maybe a, IntMap a)
updateLookupWithKey f key m = let !old = lookup key m; !new = updateWithKey f key m in (old, new)

alter :: (Maybe a -> Maybe a) -> Key -> IntMap a -> IntMap a
{-# INLINE alter #-}
alter f key m = Core.change key (f Nothing) (\_ x -> f (Just x)) m

alterF :: Functor f => (Maybe a -> f (Maybe a)) -> Key -> IntMap a -> f (IntMap a)
alterF f key m = fmap (\result -> alter (const result) key m) (f (lookup key m))

-- Querying

missingKey :: Bytes -> Key -> a
{-# NOINLINE missingKey #-}
missingKey place key = failAt place ("IntMap: the key is not in the map: " ++ show key)

lookup :: Key -> IntMap a -> Maybe a
{-# INLINE lookup #-}
lookup key m = Core.search key m Nothing Just

(!?) :: IntMap a -> Key -> Maybe a
{-# INLINE (!?) #-}
m !? key = lookup key m

(!) :: Located => IntMap a -> Key -> a
{-# INLINE (!) #-}
(!) m key = findWithDefault (missingKey site key) key m

findWithDefault :: a -> Key -> IntMap a -> a
{-# INLINE findWithDefault #-}
findWithDefault absent key m = Core.search key m absent id

member :: Key -> IntMap a -> Bool
{-# INLINE member #-}
member key m = Core.search key m False (const True)

notMember :: Key -> IntMap a -> Bool
{-# INLINE notMember #-}
notMember key m = not (member key m)

lookupLT, lookupLE, lookupGT, lookupGE :: Key -> IntMap a -> Maybe (Key, a)
lookupLT !key !m = if key == minBound then Nothing else Core.atMost (key - 1) m
lookupLE key m = Core.atMost key m
lookupGT !key !m = if key == maxBound then Nothing else Core.atLeast (key + 1) m
lookupGE key m = Core.atLeast key m

null :: IntMap a -> Bool
null m = Foldable.null m

isSubmapOf, isProperSubmapOf :: Eq a => IntMap a -> IntMap a -> Bool
isSubmapOf a b = isSubmapOfBy (==) a b
isProperSubmapOf a b = isProperSubmapOfBy (==) a b

isProperSubmapOfBy :: (a -> b -> Bool) -> IntMap a -> IntMap b -> Bool
isProperSubmapOfBy related a b = size a < size b && isSubmapOfBy related a b

-- Combining

unionWith :: (a -> a -> a) -> IntMap a -> IntMap a -> IntMap a
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: (Key -> a -> a -> a) -> IntMap a -> IntMap a -> IntMap a
{-# INLINE unionWithKey #-}
unionWithKey f a b = Core.unite (\key x y -> Box (f key x y)) a b

unions :: Foldable f => f (IntMap a) -> IntMap a
{-# INLINE unions #-}
unions maps = Foldable.foldl' union Tip maps

unionsWith :: Foldable f => (a -> a -> a) -> f (IntMap a) -> IntMap a
{-# INLINE unionsWith #-}
unionsWith f maps = Foldable.foldl' (unionWith f) Tip maps

(\\) :: IntMap a -> IntMap b -> IntMap a
a \\ b = difference a b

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
mergeWithKey f onlyFirst onlySecond a b = Core.merge (\key x y -> f key x y) onlyFirst onlySecond a b

compose :: IntMap c -> IntMap Int -> IntMap c
compose later earlier = if null later then Tip else mapMaybe (later !?) earlier

-- Mapping

map :: (a -> b) -> IntMap a -> IntMap b
{-# INLINE map #-}
map f m = mapWithKey (\_ -> f) m

mapWithKey :: (Key -> a -> b) -> IntMap a -> IntMap b
{-# INLINE mapWithKey #-}
mapWithKey f m = Core.mapBoxed (\key x -> Box (f key x)) m

traverseWithKey :: Applicative f => (Key -> a -> f b) -> IntMap a -> f (IntMap b)
traverseWithKey f m = Core.traverseBoxed (\key x -> Box <$> f key x) m

traverseMaybeWithKey :: Applicative f => (Key -> a -> f (Maybe b)) -> IntMap a -> f (IntMap b)
traverseMaybeWithKey f m = mapMaybe id <$> traverseWithKey f m

mapAccum :: (s -> a -> (s, b)) -> s -> IntMap a -> (s, IntMap b)
mapAccum f start m = mapAccumWithKey (\s _ -> f s) start m

mapAccumWithKey, mapAccumRWithKey :: (s -> Key -> a -> (s, b)) -> s -> IntMap a -> (s, IntMap b)
mapAccumWithKey f start m = mapAccumL (\s (key, x) -> f s key x) start (mapWithKey (,) m)
mapAccumRWithKey f start m = mapAccumR (\s (key, x) -> f s key x) start (mapWithKey (,) m)

mapKeys :: (Key -> Key) -> IntMap a -> IntMap a
mapKeys f m = fromList [(f key, x) | (key, x) <- toAscList m]

mapKeysWith :: (a -> a -> a) -> (Key -> Key) -> IntMap a -> IntMap a
mapKeysWith combine f m = fromListWith combine [(f key, x) | (key, x) <- toAscList m]

mapKeysMonotonic :: (Key -> Key) -> IntMap a -> IntMap a
mapKeysMonotonic f m = mapKeys f m

-- Folding

foldr, foldr' :: (a -> b -> b) -> b -> IntMap a -> b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
foldr f end m = foldrWithKey (\_ -> f) end m
foldr' f end m = foldrWithKey' (\_ -> f) end m

foldl, foldl' :: (b -> a -> b) -> b -> IntMap a -> b
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start m = foldlWithKey (\acc _ -> f acc) start m
foldl' f start m = foldlWithKey' (\acc _ -> f acc) start m

foldrWithKey, foldrWithKey' :: (Key -> a -> b -> b) -> b -> IntMap a -> b
{-# INLINE foldrWithKey #-}
{-# INLINE foldrWithKey' #-}
foldrWithKey f end m = Core.foldAscending f end m
foldrWithKey' f end m = List.foldl' (\acc (key, x) -> f key x acc) end (toDescList m)

foldlWithKey, foldlWithKey' :: (b -> Key -> a -> b) -> b -> IntMap a -> b
{-# INLINE foldlWithKey #-}
{-# INLINE foldlWithKey' #-}
foldlWithKey f start m = Core.foldDescending (\key x acc -> f acc key x) start m
foldlWithKey' f start m = Core.foldStrictly f start m

foldMapWithKey :: Monoid r => (Key -> a -> r) -> IntMap a -> r
{-# INLINE foldMapWithKey #-}
foldMapWithKey f m = Core.foldMapWithKey f m

-- Lists and sets

keys :: IntMap a -> [Key]
{-# INLINE keys #-}
keys m = List.map fst (toAscList m)

keysSet :: IntMap a -> IntSet
keysSet m = foldlWithKey' (\set key _ -> IntSet.insert key set) IntSet.Empty m

assocs, toList, toDescList :: IntMap a -> [(Key, a)]
{-# INLINE assocs #-}
{-# INLINE toList #-}
{-# INLINE toDescList #-}
assocs m = toAscList m
toList m = toAscList m
toDescList m = build (\cons nil -> Core.foldDescending (\key x -> cons (key, x)) nil m)

-- Filtering and splitting

filter :: (a -> Bool) -> IntMap a -> IntMap a
{-# INLINE filter #-}
filter keep m = filterWithKey (\_ -> keep) m

filterWithKey :: (Key -> a -> Bool) -> IntMap a -> IntMap a
{-# INLINE filterWithKey #-}
filterWithKey keep m = mapMaybeWithKey (\key x -> if keep key x then Just x else Nothing) m

restrictKeys, withoutKeys :: IntMap a -> IntSet -> IntMap a
restrictKeys m set
  | m `isSmallerThan` set = filterWithKey (\key _ -> IntSet.member key set) m
  | otherwise = intersection m (fromSet (const ()) set)
withoutKeys m set
  | m `isSmallerThan` set = filterWithKey (\key _ -> not (IntSet.member key set)) m
  | otherwise = difference m (fromSet (const ()) set)

-- | It takes the time of the smaller.
isSmallerThan :: IntMap a -> IntSet -> Bool
isSmallerThan m set = null m || List.map (const ()) (elems m) < List.map (const ()) (IntSet.toAscList set)

partition :: (a -> Bool) -> IntMap a -> (IntMap a, IntMap a)
partition keep m = partitionWithKey (\_ -> keep) m

partitionWithKey :: (Key -> a -> Bool) -> IntMap a -> (IntMap a, IntMap a)
partitionWithKey keep m = mapEitherWithKey (\key x -> if keep key x then Left x else Right x) m

mapMaybe :: (a -> Maybe b) -> IntMap a -> IntMap b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (Key -> a -> Maybe b) -> IntMap a -> IntMap b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = Core.mapMaybeWithKey (\key x -> f key x) m

mapEither :: (a -> Either b c) -> IntMap a -> (IntMap b, IntMap c)
mapEither f m = mapEitherWithKey (\_ -> f) m

mapEitherWithKey :: (Key -> a -> Either b c) -> IntMap a -> (IntMap b, IntMap c)
mapEitherWithKey f m = (lefts, rights)
  where
    !results = Core.mapBoxed (\key x -> Box $! f key x) m
    !lefts = mapMaybe (either Just (const Nothing)) results
    !rights = mapMaybe (either (const Nothing) Just) results

split :: Key -> IntMap a -> (IntMap a, IntMap a)
split key m = case splitLookup key m of (lower, _, higher) -> (lower, higher)

splitLookup :: Key -> IntMap a -> (IntMap a, Maybe a, IntMap a)
splitLookup _ Tip = (Tip, Nothing, Tip)
splitLookup key m = case Core.spanKeys (< key) m of
  (lower, rest) -> case lookup key rest of
    Nothing -> (lower, Nothing, rest)
    found -> let !higher = deleteMin rest in (lower, found, higher)

-- Least and greatest

lookupMin, lookupMax :: IntMap a -> Maybe (Key, a)
{-# INLINE lookupMin #-}
{-# INLINE lookupMax #-}
lookupMin m = least m Nothing (curry Just)
lookupMax m = greatest m Nothing (curry Just)

findMin, findMax :: Located => IntMap a -> (Key, a)
{-# INLINE findMin #-}
{-# INLINE findMax #-}
findMin m = least m Core.noEntry (,)
findMax m = greatest m Core.noEntry (,)

deleteFindMin, deleteFindMax :: IntMap a -> ((Key, a), IntMap a)
{-# INLINE deleteFindMin #-}
{-# INLINE deleteFindMax #-}
deleteFindMin m = fromMaybe (Core.noEntry, Tip) (minViewWithKey m)
deleteFindMax m = fromMaybe (Core.noEntry, Tip) (maxViewWithKey m)

updateMin, updateMax :: (a -> Maybe a) -> IntMap a -> IntMap a
updateMin f m = updateMinWithKey (\_ -> f) m
updateMax f m = updateMaxWithKey (\_ -> f) m

updateMinWithKey, updateMaxWithKey :: (Key -> a -> Maybe a) -> IntMap a -> IntMap a
updateMinWithKey f m = updateWithKey f (fst (findMin m)) m
updateMaxWithKey f m = updateWithKey f (fst (findMax m)) m

minView, maxView :: IntMap a -> Maybe (a, IntMap a)
{-# INLINE minView #-}
{-# INLINE maxView #-}
minView m = fmap (\((_, x), rest) -> (x, rest)) (minViewWithKey m)
maxView m = fmap (\((_, x), rest) -> (x, rest)) (maxViewWithKey m)

minViewWithKey, maxViewWithKey :: IntMap a -> Maybe ((Key, a), IntMap a)
{-# INLINE minViewWithKey #-}
{-# INLINE maxViewWithKey #-}
minViewWithKey m = least m Nothing (\key x -> Just ((key, x), deleteMin m))
maxViewWithKey m = greatest m Nothing (\key x -> Just ((key, x), deleteMax m))
