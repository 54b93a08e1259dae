-- | The monads in which mutable vectors work: `ST`, `IO`, and transformers over them.
module Control.Monad.Primitive (PrimMonad, PrimState, RealWorld, stToPrim) where

import Lazuli.IO (RealWorld)
import Lazuli.Primitive
