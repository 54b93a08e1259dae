-- | Free conversion between types that differ only in newtypes.
module Data.Coerce (Coercible, coerce) where

import Lazuli.Prim (Coercible, coerce)
