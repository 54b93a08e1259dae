-- | Immutable arrays, strict in their bounds and lazy in their elements.
module Data.Array
  ( Ix (range, index, inRange, rangeSize)
  , Array, array, listArray, accumArray, (!), bounds, indices, elems, assocs, (//), accum, ixmap
  ) where

import Data.Foldable (toList)
import Lazuli.Array (Array, shaped)
import qualified Lazuli.Array as Any
import Lazuli.Base (Located)
import Lazuli.Ix
import Lazuli.Storage (Shaped (..))

infixl 9 !, //

array :: (Located, Ix i) => (i, i) -> [(i, e)] -> Array i e
{-# INLINE array #-}
array limits pairs = Any.array limits pairs

listArray :: Ix i => (i, i) -> [e] -> Array i e
{-# INLINE listArray #-}
listArray limits xs = Any.listArray limits xs

accumArray :: (Located, Ix i) => (e -> a -> e) -> e -> (i, i) -> [(i, a)] -> Array i e
{-# INLINE accumArray #-}
accumArray f initial limits pairs = Any.accumArray f initial limits pairs

(!) :: (Located, Ix i) => Array i e -> i -> e
{-# INLINE (!) #-}
(!) a i = a Any.! i

bounds :: Array i e -> (i, i)
{-# INLINE bounds #-}
bounds a = case shaped a of Shaped low high _ _ _ _ _ _ -> (low, high)

indices :: Ix i => Array i e -> [i]
{-# INLINE indices #-}
indices a = Any.indices a

elems :: Array i e -> [e]
{-# INLINE elems #-}
elems a = toList a

assocs :: Ix i => Array i e -> [(i, e)]
{-# INLINE assocs #-}
assocs a = Any.assocs a

(//) :: (Located, Ix i) => Array i e -> [(i, e)] -> Array i e
{-# INLINE (//) #-}
(//) a pairs = a Any.// pairs

accum :: (Located, Ix i) => (e -> a -> e) -> Array i e -> [(i, a)] -> Array i e
{-# INLINE accum #-}
accum f a pairs = Any.accum f a pairs

ixmap :: (Located, Ix i, Ix j) => (i, i) -> (i -> j) -> Array j e -> Array i e
{-# INLINE ixmap #-}
ixmap limits f a = Any.ixmap limits f a
