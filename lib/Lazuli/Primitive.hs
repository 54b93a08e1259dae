-- | The monads in which mutable vectors work.
module Lazuli.Primitive (InThread (..), PrimMonad, PrimState) where

import Control.Monad.Trans.Class (lift)
import Control.Monad.Trans.Cont (ContT)
import Control.Monad.Trans.Except (ExceptT)
import Control.Monad.Trans.Maybe (MaybeT)
import Control.Monad.Trans.Reader (ReaderT)
import qualified Control.Monad.Trans.State.Lazy as Lazy
import qualified Control.Monad.Trans.State.Strict as Strict
import qualified Control.Monad.Trans.Writer.Lazy as Lazy
import qualified Control.Monad.Trans.Writer.Strict as Strict
import Lazuli.ST

class Monad m => InThread s m | m -> s where
  stToPrim :: ST s a -> m a

instance InThread s (ST s) where
  stToPrim m = m

instance InThread RealWorld IO where
  {-# INLINE stToPrim #-}
  stToPrim m = stToIO m

instance InThread s m => InThread s (ContT r m) where
  stToPrim m = lift (stToPrim m)

instance InThread s m => InThread s (ExceptT e m) where
  stToPrim m = lift (stToPrim m)

instance InThread s m => InThread s (MaybeT m) where
  stToPrim m = lift (stToPrim m)

instance InThread s m => InThread s (ReaderT r m) where
  stToPrim m = lift (stToPrim m)

instance InThread s m => InThread s (Lazy.StateT t m) where
  stToPrim m = lift (stToPrim m)

instance InThread s m => InThread s (Strict.StateT t m) where
  stToPrim m = lift (stToPrim m)

instance (Monoid w, InThread s m) => InThread s (Lazy.WriterT w m) where
  stToPrim m = lift (stToPrim m)

instance (Monoid w, InThread s m) => InThread s (Strict.WriterT w m) where
  stToPrim m = lift (stToPrim m)

-- | src/types/environment.cc reads @PrimMonad m@ as @InThread s m@, and @PrimState m@ as that @s@.
class Monad m => PrimMonad m

data PrimState (m :: * -> *)
