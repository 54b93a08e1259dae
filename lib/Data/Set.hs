-- | Sets of ordered elements.
module Data.Set
  ( Set
    -- * Building
  , empty, singleton, fromList, fromAscList, fromDescList, fromDistinctAscList, fromDistinctDescList, powerSet
    -- * Updating
  , insert, delete, alterF
    -- * Querying
  , member, notMember, lookupLT, lookupGT, lookupLE, lookupGE, null, size, isSubsetOf, isProperSubsetOf, disjoint
    -- * Combining
  , union, unions, difference, (\\), intersection, cartesianProduct, disjointUnion
    -- * Filtering and splitting
  , filter, takeWhileAntitone, dropWhileAntitone, spanAntitone, partition, split, splitMember, splitRoot
    -- * By position
  , lookupIndex, findIndex, elemAt, deleteAt, take, drop, splitAt
    -- * Mapping and folding
  , map, mapMonotonic, foldr, foldl, foldr', foldl', fold
    -- * Least and greatest
  , lookupMin, lookupMax, findMin, findMax, deleteMin, deleteMax, deleteFindMin, deleteFindMax, minView, maxView
    -- * Lists
  , elems, toList, toAscList, toDescList
  ) where

import qualified Data.Foldable as Foldable
import Data.List (group)
import qualified Data.Map as Map
import Data.Maybe (fromMaybe)
import Lazuli.Balance (Map (..), append, link)
import Lazuli.Base (Located)
import qualified Lazuli.List as List
import Lazuli.Set
import Lazuli.Tree (fromEntries, noEntry, partitionKeys)
import Prelude hiding (drop, filter, foldl, foldr, map, null, splitAt, take)

infixl 9 \\

entry :: a -> (a, ())
entry x = (x, ())

both :: (Map a (), Map a ()) -> (Set a, Set a)
both (a, b) = (Set a, Set b)

-- Building

empty :: Set a
empty = Set Map.empty

singleton :: a -> Set a
singleton x = Set (Map.singleton x ())

fromList :: Ord a => [a] -> Set a
fromList xs = Set (fromEntries entry xs)

fromAscList, fromDescList :: Eq a => [a] -> Set a
fromAscList xs = fromDistinctAscList (List.map head (group xs))
fromDescList xs = fromDistinctDescList (List.map head (group xs))

fromDistinctAscList, fromDistinctDescList :: [a] -> Set a
fromDistinctAscList xs = Set (Map.fromDistinctAscList (List.map entry xs))
fromDistinctDescList xs = Set (Map.fromDistinctDescList (List.map entry xs))

powerSet :: Set a -> Set (Set a)
powerSet set = empty `below` foldr' extend empty set
  where
    -- From the subsets, but for the empty one, of the elements after x.
    extend x later = (singleton x `below` mapMonotonic (x `below`) later) `before` later

-- | Adds an element that is less than all the others.
below :: a -> Set a -> Set a
below x (Set tree) = Set (link x () Map.empty tree)

-- | The union of two sets of which the first has the smaller elements.
before :: Set a -> Set a -> Set a
before (Set a) (Set b) = Set (append a b)

-- Updating

insert, delete :: Ord a => a -> Set a -> Set a
insert x (Set tree) = Set (Map.insert x () tree)
delete x (Set tree) = Set (Map.delete x tree)

alterF :: (Ord a, Functor f) => (Bool -> f Bool) -> a -> Set a -> f (Set a)
alterF f x set = fmap (\wanted -> if wanted then set `union` singleton x else delete x set) (f (member x set))

-- Querying

member, notMember :: Ord a => a -> Set a -> Bool
{-# INLINE member #-}
{-# INLINE notMember #-}
member x (Set tree) = Map.member x tree
notMember x set = not (member x set)

lookupLT, lookupGT, lookupLE, lookupGE :: Ord a => a -> Set a -> Maybe a
lookupLT x (Set tree) = keyOf (Map.lookupLT x tree)
lookupGT x (Set tree) = keyOf (Map.lookupGT x tree)
lookupLE x (Set tree) = keyOf (Map.lookupLE x tree)
lookupGE x (Set tree) = keyOf (Map.lookupGE x tree)

keyOf :: Maybe (a, ()) -> Maybe a
{-# INLINE keyOf #-}
keyOf found = found >>= \(x, _) -> Just x

null :: Set a -> Bool
null set = Foldable.null set

size :: Set a -> Int
size set = length set

isSubsetOf, isProperSubsetOf, disjoint :: Ord a => Set a -> Set a -> Bool
isSubsetOf (Set a) (Set b) = Map.isSubmapOfBy (\_ _ -> True) a b
isProperSubsetOf a b = size a < size b && isSubsetOf a b
disjoint (Set a) (Set b) = Map.disjoint a b

-- Combining

union, difference, (\\), intersection :: Ord a => Set a -> Set a -> Set a
union a b = a <> b
difference (Set a) (Set b) = Set (Map.difference a b)
a \\ b = difference a b
intersection (Set a) (Set b) = Set (Map.intersection a b)

unions :: (Foldable f, Ord a) => f (Set a) -> Set a
{-# INLINE unions #-}
unions sets = Foldable.foldl' union empty sets

cartesianProduct :: Set a -> Set b -> Set (a, b)
cartesianProduct _ (Set Tip) = empty
cartesianProduct as (Set (Node 1 b _ _ _)) = mapMonotonic (\a -> (a, b)) as
cartesianProduct (Set as) bs = rows as
  where
    rows (Node _ a _ left right) = rows left `before` (mapMonotonic ((,) a) bs `before` rows right)
    rows Tip = empty

disjointUnion :: Set a -> Set b -> Set (Either a b)
disjointUnion as bs = mapMonotonic Left as `before` mapMonotonic Right bs

-- Filtering and splitting

filter, takeWhileAntitone, dropWhileAntitone :: (a -> Bool) -> Set a -> Set a
{-# INLINE filter #-}
filter keep (Set tree) = Set (Map.filterWithKey (\x _ -> keep x) tree)
takeWhileAntitone test (Set tree) = Set (Map.takeWhileAntitone test tree)
dropWhileAntitone test (Set tree) = Set (Map.dropWhileAntitone test tree)

spanAntitone, partition :: (a -> Bool) -> Set a -> (Set a, Set a)
spanAntitone test (Set tree) = both (Map.spanAntitone test tree)
partition keep (Set tree) = both (partitionKeys keep tree)

split :: Ord a => a -> Set a -> (Set a, Set a)
split x (Set tree) = both (Map.split x tree)

splitRoot :: Set a -> [Set a]
splitRoot (Set tree) = List.map Set (Map.splitRoot tree)

splitMember :: Ord a => a -> Set a -> (Set a, Bool, Set a)
splitMember x (Set tree) = case Map.splitLookup x tree of
  (lower, found, higher) -> (Set lower, found == Just (), Set higher)

-- By position

lookupIndex :: Ord a => a -> Set a -> Maybe Int
lookupIndex x (Set tree) = Map.lookupIndex x tree

findIndex :: (Located, Ord a) => a -> Set a -> Int
findIndex x (Set tree) = Map.findIndex x tree

elemAt :: Located => Int -> Set a -> a
elemAt i (Set tree) = fst (Map.elemAt i tree)

deleteAt :: Located => Int -> Set a -> Set a
take, drop :: Int -> Set a -> Set a
deleteAt i (Set tree) = Set (Map.deleteAt i tree)
take i (Set tree) = Set (Map.take i tree)
drop i (Set tree) = Set (Map.drop i tree)

splitAt :: Int -> Set a -> (Set a, Set a)
splitAt i (Set tree) = both (Map.splitAt i tree)

-- Mapping and folding

map :: Ord b => (a -> b) -> Set a -> Set b
{-# INLINE map #-}
map f set = fromList (List.map f (toAscList set))

mapMonotonic :: (a -> b) -> Set a -> Set b
mapMonotonic f (Set tree) = Set (Map.mapKeysMonotonic f tree)

foldr, foldr', fold :: (a -> b -> b) -> b -> Set a -> b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
{-# INLINE fold #-}
foldr f end set = Foldable.foldr f end set
foldr' f end set = Foldable.foldr' f end set
fold f end set = foldr f end set

foldl, foldl' :: (b -> a -> b) -> b -> Set a -> b
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start set = Foldable.foldl f start set
foldl' f start set = Foldable.foldl' f start set

-- Least and greatest

lookupMin, lookupMax :: Set a -> Maybe a
{-# INLINE lookupMin #-}
{-# INLINE lookupMax #-}
lookupMin (Set tree) = keyOf (Map.lookupMin tree)
lookupMax (Set tree) = keyOf (Map.lookupMax tree)

findMin, findMax :: Located => Set a -> a
findMin set = fromMaybe noEntry (lookupMin set)
findMax set = fromMaybe noEntry (lookupMax set)

deleteMin, deleteMax :: Set a -> Set a
deleteMin (Set tree) = Set (Map.deleteMin tree)
deleteMax (Set tree) = Set (Map.deleteMax tree)

deleteFindMin, deleteFindMax :: Located => Set a -> (a, Set a)
{-# INLINE deleteFindMin #-}
{-# INLINE deleteFindMax #-}
deleteFindMin set = fromMaybe (noEntry, empty) (minView set)
deleteFindMax set = fromMaybe (noEntry, empty) (maxView set)

minView, maxView :: Set a -> Maybe (a, Set a)
{-# INLINE minView #-}
{-# INLINE maxView #-}
minView set = fmap (\x -> (x, deleteMin set)) (lookupMin set)
maxView set = fmap (\x -> (x, deleteMax set)) (lookupMax set)

-- Lists

elems, toList, toDescList :: Set a -> [a]
{-# INLINE elems #-}
{-# INLINE toList #-}
{-# INLINE toDescList #-}
elems set = toAscList set
toList set = toAscList set
toDescList (Set tree) = List.map fst (Map.toDescList tree)
