-- | Immutable arrays of either kind.
module Data.Array.IArray
  ( IArray, Ix (range, index, inRange, rangeSize), Array
  , array, listArray, accumArray, (!), bounds, indices, elems, assocs, (//), accum, amap, ixmap
  ) where

import Lazuli.Array
import Lazuli.Ix
