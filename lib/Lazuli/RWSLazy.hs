-- | The lazy reader, writer and state transformer.
module Lazuli.RWSLazy
  ( RWST (..), RWS, rws, runRWS, evalRWS, execRWS, mapRWS, withRWS, evalRWST, execRWST, mapRWST, withRWST
  ) where

import Lazuli.Effects
import Lazuli.Threefold

newtype RWST r w s m a = RWST {runRWST :: r -> s -> m (a, s, w)}
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadIO) via Threefold Lazily r w s m
  deriving (MonadState s, MonadReader r, MonadWriter w, MonadRWS r w s, MonadError e) via Threefold Lazily r w s m
  deriving (MonadCont, MonadFix) via Threefold Lazily r w s m
  deriving (MonadTrans) via Threefold Lazily r w s

type RWS r w s = RWST r w s Identity

rws :: (r -> s -> (a, s, w)) -> RWS r w s a
rws f = RWST (\r s -> Identity (f r s))

runRWS :: RWS r w s a -> r -> s -> (a, s, w)
runRWS m r s = runIdentity (runRWST m r s)

evalRWS :: RWS r w s a -> r -> s -> (a, w)
evalRWS m r s = let (x, _, w) = runRWS m r s in (x, w)

execRWS :: RWS r w s a -> r -> s -> (s, w)
execRWS m r s = let (_, end, w) = runRWS m r s in (end, w)

evalRWST :: Monad m => RWST r w s m a -> r -> s -> m (a, w)
evalRWST m r s = runRWST m r s >>= untriple @Lazily (\x _ w -> return (x, w))

execRWST :: Monad m => RWST r w s m a -> r -> s -> m (s, w)
execRWST m r s = runRWST m r s >>= untriple @Lazily (\_ end w -> return (end, w))

mapRWS :: ((a, s, w) -> (b, s, w')) -> RWS r w s a -> RWS r w' s b
mapRWS f = mapRWST (fmap f)

mapRWST :: (m (a, s, w) -> n (b, s, w')) -> RWST r w s m a -> RWST r w' s n b
mapRWST f m = RWST (\r s -> f (runRWST m r s))

withRWS :: (r' -> s -> (r, s)) -> RWS r w s a -> RWS r' w s a
withRWS = withRWST

withRWST :: (r' -> s -> (r, s)) -> RWST r w s m a -> RWST r' w s m a
withRWST f m = RWST (\r s -> uncurry (runRWST m) (f r s))
