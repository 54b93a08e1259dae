{-# LANGUAGE BangPatterns #-}

-- | Maps from ordered keys to lazy values.
module Data.Map
  ( Map
    -- * Building
  , empty, singleton, fromSet, fromList, fromListWith, fromListWithKey, fromAscList, fromAscListWith
  , fromAscListWithKey, fromDistinctAscList, fromDescList, fromDescListWith, fromDescListWithKey
  , fromDistinctDescList
    -- * Updating
  , insert, insertWith, insertWithKey, insertLookupWithKey, delete, adjust, adjustWithKey, update, updateWithKey
  , updateLookupWithKey, alter, alterF
    -- * Querying
  , lookup, (!?), (!), findWithDefault, member, notMember, lookupLT, lookupLE, lookupGT, lookupGE, null, size
  , isSubmapOf, isProperSubmapOf, isSubmapOfBy, isProperSubmapOfBy, disjoint, valid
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
  , mapEither, mapEitherWithKey, split, splitLookup, splitRoot, takeWhileAntitone, dropWhileAntitone
  , spanAntitone
    -- * By position
  , lookupIndex, findIndex, elemAt, updateAt, deleteAt, take, drop, splitAt
    -- * Least and greatest
  , lookupMin, lookupMax, findMin, findMax, deleteMin, deleteMax, deleteFindMin, deleteFindMax, updateMin
  , updateMax, updateMinWithKey, updateMaxWithKey, minView, maxView, minViewWithKey, maxViewWithKey
  ) where

import qualified Data.Foldable as Foldable
import Data.Maybe (fromMaybe)
import Data.Traversable (mapAccumL, mapAccumR)
import Lazuli.Balance
import Lazuli.Base (Located, build)
import Lazuli.Entry
import qualified Lazuli.List as List
import Lazuli.Prim (Box (..))
import Lazuli.Set (Set (..))
import Lazuli.Tree
  ( delete, difference, disjoint, elems, insert, intersection, isSubmapOfBy, mapKeysMonotonic, toAscList, union
  )
import qualified Lazuli.Tree as Core
import Prelude hiding (drop, filter, foldl, foldr, lookup, map, null, splitAt, take)

infixl 9 !, !?, \\

-- Building

empty :: Map k a
empty = Tip

fromSet :: (k -> a) -> Set k -> Map k a
{-# INLINE fromSet #-}
fromSet f (Set tree) = Core.mapBoxed (\key _ -> Box (f key)) tree

fromList :: Ord k => [(k, a)] -> Map k a
fromList pairs = Core.fromEntries id pairs

fromListWith :: Ord k => (a -> a -> a) -> [(k, a)] -> Map k a
{-# INLINE fromListWith #-}
fromListWith f pairs = fromListWithKey (\_ -> f) pairs

fromListWithKey :: Ord k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
{-# INLINE fromListWithKey #-}
fromListWithKey f pairs = Core.upsertAll Box (\key new old -> Box (f key new old)) Tip pairs

fromAscList :: Eq k => [(k, a)] -> Map k a
fromAscList pairs = fromAscListWith const pairs

fromAscListWith :: Eq k => (a -> a -> a) -> [(k, a)] -> Map k a
fromAscListWith f pairs = fromAscListWithKey (\_ -> f) pairs

fromAscListWithKey :: Eq k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
fromAscListWithKey f pairs = fromDistinctAscList (combineRuns (\key new old -> Box (f key new old)) pairs)

fromDistinctAscList :: [(k, a)] -> Map k a
fromDistinctAscList pairs = Core.fromDistinctAscList pairs

fromDescList :: Eq k => [(k, a)] -> Map k a
fromDescList pairs = fromDescListWith const pairs

fromDescListWith :: Eq k => (a -> a -> a) -> [(k, a)] -> Map k a
fromDescListWith f pairs = fromDescListWithKey (\_ -> f) pairs

fromDescListWithKey :: Eq k => (k -> a -> a -> a) -> [(k, a)] -> Map k a
fromDescListWithKey f pairs = fromDistinctDescList (combineRuns (\key new old -> Box (f key new old)) pairs)

fromDistinctDescList :: [(k, a)] -> Map k a
fromDistinctDescList pairs = mirror (fromDistinctAscList pairs)

-- Updating

insertWith :: Ord k => (a -> a -> a) -> k -> a -> Map k a -> Map k a
{-# INLINE insertWith #-}
insertWith f key x m = insertWithKey (\_ -> f) key x m

insertWithKey :: Ord k => (k -> a -> a -> a) -> k -> a -> Map k a -> Map k a
{-# INLINE insertWithKey #-}
insertWithKey f key x m = Core.upsert key (Box x) (\old -> Box (f key x old)) m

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
updateWithKey f key m = Core.change key Nothing (\k x -> f k x) m

updateLookupWithKey :: Ord k => (k -> a -> Maybe a) -> k -> Map k a -> (Maybe a, Map k a)
updateLookupWithKey f key m =
  let !new = updateWithKey f key m in (maybe (lookup key m) Just (lookup key new), new)

alter :: Ord k => (Maybe a -> Maybe a) -> k -> Map k a -> Map k a
{-# INLINE alter #-}
alter f key m = Core.change key (f Nothing) (\_ x -> f (Just x)) m

alterF :: (Functor f, Ord k) => (Maybe a -> f (Maybe a)) -> k -> Map k a -> f (Map k a)
alterF f key m = fmap (\result -> alter (const result) key m) (f (lookup key m))

-- Querying

missingKey :: Located => a
{-# NOINLINE missingKey #-}
missingKey = error "Map: the key is not in the map"

lookup :: Ord k => k -> Map k a -> Maybe a
{-# INLINE lookup #-}
lookup key m = Core.search key m Nothing Just

(!?) :: Ord k => Map k a -> k -> Maybe a
{-# INLINE (!?) #-}
m !? key = lookup key m

(!) :: (Located, Ord k) => Map k a -> k -> a
{-# INLINE (!) #-}
(!) m key = findWithDefault missingKey key m

findWithDefault :: Ord k => a -> k -> Map k a -> a
{-# INLINE findWithDefault #-}
findWithDefault absent key m = Core.search key m absent id

member :: Ord k => k -> Map k a -> Bool
{-# INLINE member #-}
member key m = Core.search key m False (const True)

notMember :: Ord k => k -> Map k a -> Bool
{-# INLINE notMember #-}
notMember key m = not (member key m)

lookupLT, lookupLE, lookupGT, lookupGE :: Ord k => k -> Map k a -> Maybe (k, a)
lookupLT !key m = Core.nearest LT (\k -> if key <= k then LT else GT) m
lookupLE !key m = Core.nearest LT (compare key) m
lookupGT !key m = Core.nearest GT (\k -> if key < k then LT else GT) m
lookupGE !key m = Core.nearest GT (compare key) m

null :: Map k a -> Bool
null m = Foldable.null m

isSubmapOf, isProperSubmapOf :: (Ord k, Eq a) => Map k a -> Map k a -> Bool
isSubmapOf a b = isSubmapOfBy (==) a b
isProperSubmapOf a b = isProperSubmapOfBy (==) a b

isProperSubmapOfBy :: Ord k => (a -> b -> Bool) -> Map k a -> Map k b -> Bool
isProperSubmapOfBy related a b = size a < size b && isSubmapOfBy related a b

-- Combining

unionWith :: Ord k => (a -> a -> a) -> Map k a -> Map k a -> Map k a
{-# INLINE unionWith #-}
unionWith f a b = unionWithKey (\_ -> f) a b

unionWithKey :: Ord k => (k -> a -> a -> a) -> Map k a -> Map k a -> Map k a
{-# INLINE unionWithKey #-}
unionWithKey f a b = Core.unite (\key x y -> Box (f key x y)) a b

unions :: (Foldable f, Ord k) => f (Map k a) -> Map k a
{-# INLINE unions #-}
unions maps = Foldable.foldl' union Tip maps

unionsWith :: (Foldable f, Ord k) => (a -> a -> a) -> f (Map k a) -> Map k a
{-# INLINE unionsWith #-}
unionsWith f maps = Foldable.foldl' (unionWith f) Tip maps

(\\) :: Ord k => Map k a -> Map k b -> Map k a
a \\ b = difference a b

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
mergeWithKey f onlyFirst onlySecond a b = Core.merge (\key x y -> f key x y) onlyFirst onlySecond a b

compose :: Ord b => Map b c -> Map a b -> Map a c
compose later earlier = if null later then Tip else mapMaybe (later !?) earlier

-- Mapping

map :: (a -> b) -> Map k a -> Map k b
{-# INLINE map #-}
map f m = mapWithKey (\_ -> f) m

mapWithKey :: (k -> a -> b) -> Map k a -> Map k b
{-# INLINE mapWithKey #-}
mapWithKey f m = Core.mapBoxed (\key x -> Box (f key x)) m

traverseWithKey :: Applicative f => (k -> a -> f b) -> Map k a -> f (Map k b)
traverseWithKey f m = Core.traverseBoxed (\key x -> Box <$> f key x) m

traverseMaybeWithKey :: Applicative f => (k -> a -> f (Maybe b)) -> Map k a -> f (Map k b)
traverseMaybeWithKey f m = mapMaybe id <$> traverseWithKey f m

mapAccum :: (s -> a -> (s, b)) -> s -> Map k a -> (s, Map k b)
mapAccum f start m = mapAccumWithKey (\s _ -> f s) start m

mapAccumWithKey, mapAccumRWithKey :: (s -> k -> a -> (s, b)) -> s -> Map k a -> (s, Map k b)
mapAccumWithKey f start m = mapAccumL (\s (key, x) -> f s key x) start (mapWithKey (,) m)
mapAccumRWithKey f start m = mapAccumR (\s (key, x) -> f s key x) start (mapWithKey (,) m)

mapKeys :: Ord j => (k -> j) -> Map k a -> Map j a
mapKeys f m = fromList [(f key, x) | (key, x) <- toAscList m]

mapKeysWith :: Ord j => (a -> a -> a) -> (k -> j) -> Map k a -> Map j a
mapKeysWith combine f m = fromListWith combine [(f key, x) | (key, x) <- toAscList m]

-- Folding

foldr, foldr' :: (a -> b -> b) -> b -> Map k a -> b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
foldr f end m = foldrWithKey (\_ -> f) end m
foldr' f end m = foldrWithKey' (\_ -> f) end m

foldl, foldl' :: (b -> a -> b) -> b -> Map k a -> b
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start m = foldlWithKey (\acc _ -> f acc) start m
foldl' f start m = foldlWithKey' (\acc _ -> f acc) start m

foldrWithKey, foldrWithKey' :: (k -> a -> b -> b) -> b -> Map k a -> b
{-# INLINE foldrWithKey #-}
{-# INLINE foldrWithKey' #-}
foldrWithKey f end m = Core.foldAscending f end m
foldrWithKey' f end m = Core.foldBackStrictly (\acc key x -> f key x acc) end m

foldlWithKey, foldlWithKey' :: (b -> k -> a -> b) -> b -> Map k a -> b
{-# INLINE foldlWithKey #-}
{-# INLINE foldlWithKey' #-}
foldlWithKey f start m = Core.foldDescending (\key x acc -> f acc key x) start m
foldlWithKey' f start m = Core.foldStrictly f start m

foldMapWithKey :: Monoid r => (k -> a -> r) -> Map k a -> r
{-# INLINE foldMapWithKey #-}
foldMapWithKey f m = Core.foldMapWithKey f m

-- Lists and sets

keys :: Map k a -> [k]
{-# INLINE keys #-}
keys m = List.map fst (toAscList m)

keysSet :: Map k a -> Set k
keysSet m = Set (map (const ()) m)

assocs, toList, toDescList :: Map k a -> [(k, a)]
{-# INLINE assocs #-}
{-# INLINE toList #-}
{-# INLINE toDescList #-}
assocs m = toAscList m
toList m = toAscList m
toDescList m = build (\cons nil -> Core.foldDescending (\key x -> cons (key, x)) nil m)

-- Filtering and splitting

filter :: (a -> Bool) -> Map k a -> Map k a
{-# INLINE filter #-}
filter keep m = filterWithKey (\_ -> keep) m

filterWithKey :: (k -> a -> Bool) -> Map k a -> Map k a
{-# INLINE filterWithKey #-}
filterWithKey keep m = Core.filterWithKey keep m

restrictKeys, withoutKeys :: Ord k => Map k a -> Set k -> Map k a
restrictKeys m (Set tree) = intersection m tree
withoutKeys m (Set tree) = difference m tree

partition :: (a -> Bool) -> Map k a -> (Map k a, Map k a)
partition keep m = partitionWithKey (\_ -> keep) m

partitionWithKey :: (k -> a -> Bool) -> Map k a -> (Map k a, Map k a)
partitionWithKey keep m = mapEitherWithKey (\key x -> if keep key x then Left x else Right x) m

mapMaybe :: (a -> Maybe b) -> Map k a -> Map k b
{-# INLINE mapMaybe #-}
mapMaybe f m = mapMaybeWithKey (\_ -> f) m

mapMaybeWithKey :: (k -> a -> Maybe b) -> Map k a -> Map k b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f m = Core.mapMaybeWithKey (\key x -> f key x) m

mapEither :: (a -> Either b c) -> Map k a -> (Map k b, Map k c)
mapEither f m = mapEitherWithKey (\_ -> f) m

mapEitherWithKey :: (k -> a -> Either b c) -> Map k a -> (Map k b, Map k c)
mapEitherWithKey f m = (lefts, rights)
  where
    !results = Core.mapBoxed (\key x -> Box $! f key x) m
    !lefts = mapMaybe (either Just (const Nothing)) results
    !rights = mapMaybe (either (const Nothing) Just) results

split :: Ord k => k -> Map k a -> (Map k a, Map k a)
split key m = case splitLookup key m of (lower, _, higher) -> (lower, higher)

splitRoot :: Map k a -> [Map k a]
splitRoot Tip = []
splitRoot (Node _ key x lower higher) = [lower, singleton key x, higher]

splitLookup :: Ord k => k -> Map k a -> (Map k a, Maybe a, Map k a)
splitLookup key m = case Core.splitAround key m of
  Core.Parts lower at higher -> (lower, snd <$> Core.rootEntry at, higher)

takeWhileAntitone, dropWhileAntitone :: (k -> Bool) -> Map k a -> Map k a
takeWhileAntitone test (Node _ key x left right) =
  if test key then link key x left (takeWhileAntitone test right) else takeWhileAntitone test left
takeWhileAntitone _ Tip = Tip
dropWhileAntitone test (Node _ key x left right) =
  if test key then dropWhileAntitone test right else link key x (dropWhileAntitone test left) right
dropWhileAntitone _ Tip = Tip

spanAntitone :: (k -> Bool) -> Map k a -> (Map k a, Map k a)
spanAntitone test m = let !front = takeWhileAntitone test m; !back = dropWhileAntitone test m in (front, back)

-- By position

lookupIndex :: Ord k => k -> Map k a -> Maybe Int
lookupIndex !key m = go 0 m
  where
    go !before (Node n k _ left right) = case compare key k of
      LT -> go before left
      GT -> go (before + n - size right) right
      EQ -> Just $! before + size left
    go _ Tip = Nothing

findIndex :: (Located, Ord k) => k -> Map k a -> Int
findIndex key m = fromMaybe missingKey (lookupIndex key m)

elemAt :: Located => Int -> Map k a -> (k, a)
elemAt i (Node _ key x left right) = case compare i (size left) of
  LT -> elemAt i left
  GT -> elemAt (i - size left - 1) right
  EQ -> (key, x)
elemAt _ Tip = Core.badPosition

updateAt :: Located => (k -> a -> Maybe a) -> Int -> Map k a -> Map k a
updateAt f i m = Core.changeAt (\key x -> f key x) i m

deleteAt :: Located => Int -> Map k a -> Map k a
take, drop :: Int -> Map k a -> Map k a
deleteAt i m = updateAt (\_ _ -> Nothing) i m
take i (Node n key x left right)
  | i >= n = Node n key x left right
  | i <= size left = take i left
  | otherwise = link key x left (take (i - size left - 1) right)
take _ Tip = Tip
drop i (Node n key x left right)
  | i <= 0 = Node n key x left right
  | i <= size left = link key x (drop i left) right
  | otherwise = drop (i - size left - 1) right
drop _ Tip = Tip

splitAt :: Int -> Map k a -> (Map k a, Map k a)
splitAt i m = let !front = take i m; !back = drop i m in (front, back)

-- Least and greatest

lookupMin, lookupMax :: Map k a -> Maybe (k, a)
{-# INLINE lookupMin #-}
{-# INLINE lookupMax #-}
lookupMin m = least m Nothing (curry Just)
lookupMax m = greatest m Nothing (curry Just)

findMin, findMax :: Located => Map k a -> (k, a)
{-# INLINE findMin #-}
{-# INLINE findMax #-}
findMin m = least m Core.noEntry (,)
findMax m = greatest m Core.noEntry (,)

deleteFindMin, deleteFindMax :: Located => Map k a -> ((k, a), Map k a)
{-# INLINE deleteFindMin #-}
{-# INLINE deleteFindMax #-}
deleteFindMin m = fromMaybe (Core.noEntry, Tip) (minViewWithKey m)
deleteFindMax m = fromMaybe (Core.noEntry, Tip) (maxViewWithKey m)

updateMin, updateMax :: (a -> Maybe a) -> Map k a -> Map k a
updateMin f m = updateMinWithKey (\_ -> f) m
updateMax f m = updateMaxWithKey (\_ -> f) m

updateMinWithKey, updateMaxWithKey :: (k -> a -> Maybe a) -> Map k a -> Map k a
updateMinWithKey f m = if null m then m else updateAt f 0 m
updateMaxWithKey f m = if null m then m else updateAt f (size m - 1) m

minView, maxView :: Map k a -> Maybe (a, Map k a)
{-# INLINE minView #-}
{-# INLINE maxView #-}
minView m = fmap (\((_, x), rest) -> (x, rest)) (minViewWithKey m)
maxView m = fmap (\((_, x), rest) -> (x, rest)) (maxViewWithKey m)

minViewWithKey, maxViewWithKey :: Map k a -> Maybe ((k, a), Map k a)
{-# INLINE minViewWithKey #-}
{-# INLINE maxViewWithKey #-}
minViewWithKey m = least m Nothing (\key x -> Just ((key, x), deleteMin m))
maxViewWithKey m = greatest m Nothing (\key x -> Just ((key, x), deleteMax m))

-- | Only the order can be wrong, since no function upsets the balance.
valid :: Ord k => Map k a -> Bool
valid m = case keys m of
  [] -> True
  ks@(_ : later) -> and (zipWith (<) ks later)
