-- | Functions on vectors of any kind.
module Data.Vector.Generic
  ( Vector, Mutable
    -- * Items
  , length, null, (!), (!?), head, last, indexM, headM, lastM, toList
    -- * Slices
  , slice, init, tail, take, drop, splitAt, uncons, unsnoc
    -- * Building
  , empty, singleton, replicate, generate, fromList, fromListN, iterateN, unfoldr, unfoldrN, unfoldrExactN, enumFromN
  , enumFromStepN, enumFromTo, enumFromThenTo, cons, snoc, (++), concat, force, convert
    -- * Updating
  , (//), update, update_, accum, accumulate, accumulate_
    -- * Mapping
  , map, imap, indexed, concatMap, reverse, backpermute, zipWith, zipWith3, zipWith4, izipWith, izipWith3, zip, zip3
  , zip4, unzip, unzip3
    -- * Filtering
  , filter, ifilter, mapMaybe, imapMaybe, uniq, takeWhile, dropWhile, partition, unstablePartition, partitionWith
  , span, break
    -- * Searching
  , elem, notElem, find, findIndex, findIndexR, findIndices, elemIndex, elemIndices, eqBy, cmpBy
    -- * Folds
  , foldl, foldl', foldr, foldr', foldl1, foldl1', foldr1, foldr1', ifoldl, ifoldl', ifoldr, ifoldr', foldMap
  , foldMap', all, any, and, or, sum, product, maximum, minimum, maximumBy, minimumBy, maxIndex, minIndex
  , maxIndexBy, minIndexBy
    -- * Scans
  , scanl, scanl', prescanl, prescanl', postscanl, postscanl', scanl1, scanl1', iscanl, iscanl', scanr, scanr'
  , prescanr, prescanr', postscanr, postscanr', scanr1, scanr1'
    -- * In a monad
  , replicateM, generateM, iterateNM, unfoldrM, unfoldrNM, unfoldrExactNM, mapM, imapM, mapM_, imapM_, forM, iforM
  , forM_, iforM_, sequence, sequence_, filterM, mapMaybeM, zipWithM, izipWithM, zipWithM_, izipWithM_, foldM, foldM'
  , foldM_, foldM'_, ifoldM, ifoldM', ifoldM_, ifoldM'_, fold1M, fold1M'
    -- * Mutable vectors
  , create, createT, modify, freeze, thaw, copy
    -- * Checked or copied all the same
  , unsafeIndex, unsafeHead, unsafeLast, unsafeIndexM, unsafeSlice, unsafeInit, unsafeTail, unsafeTake, unsafeDrop
  , unsafeUpd, unsafeUpdate, unsafeAccum, unsafeAccumulate, unsafeBackpermute, unsafeFreeze, unsafeThaw, unsafeCopy
  ) where

import Lazuli.Vector.Fold
import Lazuli.Vector.Make
import Lazuli.Vector.Map
import Lazuli.Vector.Slice (Mutable, Vector)
import Prelude ()
