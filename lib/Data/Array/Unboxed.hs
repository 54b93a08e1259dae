-- | Immutable arrays of numbers, characters or Booleans, stored as plain bytes.
module Data.Array.Unboxed (UArray, module Data.Array.IArray) where

import Data.Array.IArray
import Lazuli.Array (UArray)
