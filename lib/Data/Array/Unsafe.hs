-- | Conversions that are safe here, since they copy.
module Data.Array.Unsafe (unsafeFreeze, unsafeThaw) where

import Lazuli.Array
import Lazuli.Ix
import Lazuli.Mutable

unsafeFreeze :: (Ix i, MArray a e m, IArray b e) => a i e -> m (b i e)
unsafeFreeze = freeze

unsafeThaw :: (Ix i, IArray a e, MArray b e m) => a i e -> m (b i e)
unsafeThaw = thaw
