-- | The monads in which mutable vectors work: `ST`, and transformers over it.
module Control.Monad.Primitive (PrimMonad, PrimState, stToPrim) where

import Lazuli.Primitive
