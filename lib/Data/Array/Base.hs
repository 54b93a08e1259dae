-- | Arrays by offsets from 0, which are still checked.
module Data.Array.Base
  ( IArray, numElements, unsafeAt, MArray (getBounds, getNumElements, newArray, newArray_), unsafeRead, unsafeWrite
  , UArray, STUArray, array, listArray, accumArray, (!), bounds, indices, elems, assocs, (//), accum, amap, ixmap
  , newListArray, readArray, writeArray, mapArray, mapIndices, getElems, getAssocs, freeze, thaw
  , unsafeFreeze, unsafeThaw
  ) where

import Data.Array.Unsafe
import Lazuli.Array
import Lazuli.Mutable
