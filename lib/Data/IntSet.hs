{-# LANGUAGE BangPatterns #-}

-- | Sets of Ints.
module Data.IntSet
  ( IntSet, Key
    -- * Building
  , empty, singleton, fromList, fromAscList, fromDistinctAscList
    -- * Updating
  , insert, delete, alterF
    -- * Querying
  , member, notMember, lookupLT, lookupGT, lookupLE, lookupGE, null, size, isSubsetOf, isProperSubsetOf, disjoint
    -- * Combining
  , union, unions, difference, (\\), intersection
    -- * Filtering and splitting
  , filter, partition, split, splitMember
    -- * Mapping and folding
  , map, mapMonotonic, foldr, foldl, foldr', foldl', fold
    -- * Least and greatest
  , findMin, findMax, deleteMin, deleteMax, deleteFindMin, deleteFindMax, minView, maxView
    -- * Lists
  , elems, toList, toAscList, toDescList
  ) where

import qualified Data.Foldable as Foldable
import Data.Maybe (fromMaybe)
import Lazuli.Base (Located, build)
import Lazuli.IntSet
import qualified Lazuli.List as List
import Prelude hiding (filter, foldl, foldr, map, null)

infixl 9 \\

empty :: IntSet
empty = Empty

fromList, fromAscList, fromDistinctAscList :: [Key] -> IntSet
{-# INLINE fromList #-}
fromList keys = fromKeys keys
fromAscList keys = fromList keys
fromDistinctAscList keys = fromList keys

alterF :: Functor f => (Bool -> f Bool) -> Key -> IntSet -> f IntSet
alterF f key set = fmap (\wanted -> if wanted then insert key set else delete key set) (f (member key set))

notMember :: Key -> IntSet -> Bool
{-# INLINE notMember #-}
notMember key set = not (member key set)

lookupLT, lookupGT, lookupLE, lookupGE :: Key -> IntSet -> Maybe Key
lookupLT key set = lastBelow key set
lookupGT !key !set = if key == maxBound then Nothing else firstFrom (key + 1) set
lookupLE !key set = if key == maxBound then lookupMax set else lastBelow (key + 1) set
lookupGE key set = firstFrom key set

keysAbove :: Key -> IntSet -> IntSet
keysAbove key !set = if key == maxBound then Empty else keysFrom (key + 1) set

null :: IntSet -> Bool
null = isEmpty

isProperSubsetOf :: IntSet -> IntSet -> Bool
isProperSubsetOf s t = isSubsetOf s t && s /= t

unions :: Foldable f => f IntSet -> IntSet
{-# INLINE unions #-}
unions sets = collapse (Foldable.foldl' addToPile emptyPile sets)

(\\) :: IntSet -> IntSet -> IntSet
{-# INLINE (\\) #-}
s \\ t = difference s t

filter :: (Key -> Bool) -> IntSet -> IntSet
{-# INLINE filter #-}
filter keep set = filterKeys keep set

partition :: (Key -> Bool) -> IntSet -> (IntSet, IntSet)
{-# INLINE partition #-}
partition keep set = let !yes = filter keep set; !no = difference set yes in (yes, no)

split :: Key -> IntSet -> (IntSet, IntSet)
split key set = let !lower = keysBelow key set; !higher = keysAbove key set in (lower, higher)

splitMember :: Key -> IntSet -> (IntSet, Bool, IntSet)
splitMember _ Empty = (Empty, False, Empty)
splitMember key set = case split key set of (lower, higher) -> (lower, member key set, higher)

map, mapMonotonic :: (Key -> Key) -> IntSet -> IntSet
{-# INLINE map #-}
map f set = fromList (List.map f (toAscList set))
mapMonotonic f set = map f set

foldr, foldr', fold :: (Key -> b -> b) -> b -> IntSet -> b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
{-# INLINE fold #-}
foldr f end set = foldAscending f end set
foldr' f end set = List.foldl' (flip f) end (toDescList set)
fold f end set = foldr f end set

foldl, foldl' :: (a -> Key -> a) -> a -> IntSet -> a
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start set = foldDescending (flip f) start set
foldl' f start set = List.foldl' f start (toAscList set)

noElement :: Located => a
{-# NOINLINE noElement #-}
noElement = error "IntSet: an empty set has no least or greatest element"

findMin, findMax :: Located => IntSet -> Key
findMin set = fromMaybe noElement (lookupMin set)
findMax set = fromMaybe noElement (lookupMax set)

deleteMin, deleteMax :: IntSet -> IntSet
deleteMin set = maybe Empty snd (minView set)
deleteMax set = maybe Empty snd (maxView set)

deleteFindMin, deleteFindMax :: IntSet -> (Key, IntSet)
deleteFindMin set = fromMaybe noElement (minView set)
deleteFindMax set = fromMaybe noElement (maxView set)

minView, maxView :: IntSet -> Maybe (Key, IntSet)
{-# INLINE minView #-}
{-# INLINE maxView #-}
minView set = lookupMin set >>= takeOut set
maxView set = lookupMax set >>= takeOut set

takeOut :: IntSet -> Key -> Maybe (Key, IntSet)
{-# INLINE takeOut #-}
takeOut set key = let !rest = delete key set in Just (key, rest)

elems, toList, toDescList :: IntSet -> [Key]
{-# INLINE elems #-}
{-# INLINE toList #-}
{-# INLINE toDescList #-}
elems set = toAscList set
toList set = toAscList set
toDescList set = build (\cons nil -> foldDescending cons nil set)
