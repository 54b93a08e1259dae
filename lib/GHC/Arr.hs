-- | "Data.Array", and two functions of indices, which still check.
module GHC.Arr (module Data.Array, unsafeIndex, unsafeRangeSize) where

import Data.Array
import Lazuli.Base (Located)

unsafeIndex :: (Located, Ix a) => (a, a) -> a -> Int
{-# INLINE unsafeIndex #-}
unsafeIndex limits i = index limits i

unsafeRangeSize :: Ix a => (a, a) -> Int
{-# INLINE unsafeRangeSize #-}
unsafeRangeSize limits = rangeSize limits
