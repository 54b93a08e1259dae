-- | Free conversion between types that differ only in newtypes.
module Data.Coerce (Coercible, coerce) where

import Lazuli.Base (Coercible)
import qualified Lazuli.Prim as Prim

coerce :: Coercible a b => a -> b
{-# INLINE coerce #-}
coerce x = Prim.coerce x
