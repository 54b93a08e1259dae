{-# LANGUAGE FunctionalDependencies #-}

-- | The classes of monads like `Par`.
module Control.Monad.Par.Class (ParFuture (..), ParIVar (..), NFData) where

import Control.DeepSeq (NFData, force)
import Lazuli.Par (IVar, Par)
import qualified Lazuli.Par as Par

class Monad m => ParFuture future m | m -> future where
  spawn :: NFData a => m a -> m (future a)
  spawn_ :: m a -> m (future a)
  get :: future a -> m a
  spawnP :: NFData a => a -> m (future a)

  spawn task = spawn_ (task >>= \x -> return (force x))
  spawnP x = spawn (return x)

class ParFuture ivar m => ParIVar ivar m | m -> ivar where
  fork :: m () -> m ()
  new :: m (ivar a)
  put :: NFData a => ivar a -> a -> m ()
  put_ :: ivar a -> a -> m ()
  newFull :: NFData a => a -> m (ivar a)
  newFull_ :: a -> m (ivar a)

  put v x = put_ v (force x)
  newFull x = newFull_ (force x)
  newFull_ x = new >>= \v -> put_ v x >> return v

instance ParFuture IVar Par where
  spawn_ = Par.spawn_
  get = Par.get

instance ParIVar IVar Par where
  fork = Par.fork
  new = Par.new
  put_ = Par.put_
  newFull_ = Par.newFull_
