-- | The continuation transformer.
module Control.Monad.Trans.Cont
  ( ContT (..), Cont, cont, runCont, evalCont, mapCont, withCont, evalContT, mapContT, withContT, callCC, reset, shift
  , resetT, shiftT
  ) where

import Lazuli.Effects hiding (callCC)

newtype ContT r m a = ContT {runContT :: (a -> m r) -> m r}

type Cont r = ContT r Identity

cont :: ((a -> r) -> r) -> Cont r a
{-# INLINE cont #-}
cont f = ContT (\next -> Identity (f (runIdentity . next)))

runCont :: Cont r a -> (a -> r) -> r
{-# INLINE runCont #-}
runCont m next = runIdentity (runContT m (Identity . next))

evalCont :: Cont r r -> r
evalCont m = runCont m id

mapCont :: (r -> r) -> Cont r a -> Cont r a
mapCont f = mapContT (fmap f)

withCont :: ((b -> r) -> a -> r) -> Cont r a -> Cont r b
withCont f m = cont (runCont m . f)

evalContT :: Monad m => ContT r m r -> m r
evalContT m = runContT m return

mapContT :: (m r -> m r) -> ContT r m a -> ContT r m a
mapContT f m = ContT (f . runContT m)

withContT :: ((b -> m r) -> a -> m r) -> ContT r m a -> ContT r m b
withContT f m = ContT (runContT m . f)

callCC :: ((a -> ContT r m b) -> ContT r m a) -> ContT r m a
{-# INLINE callCC #-}
callCC f = ContT (\next -> runContT (f (\x -> ContT (\_ -> next x))) next)

reset :: Cont r r -> Cont r' r
reset = resetT

shift :: ((a -> r) -> Cont r r) -> Cont r a
shift f = cont (evalCont . f)

resetT :: Monad m => ContT r m r -> ContT r' m r
resetT m = lift (evalContT m)

shiftT :: Monad m => ((a -> m r) -> ContT r m r) -> ContT r m a
shiftT f = ContT (evalContT . f)

instance Functor (ContT r m) where
  {-# INLINE fmap #-}
  fmap f m = liftM f m

instance Applicative (ContT r m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = ContT (\next -> next x)
  mf <*> m = mf >>= \f -> liftM f m
  liftA2 f a b = a >>= \x -> liftM (f x) b
  a *> b = a >>= \_ -> b

instance Monad (ContT r m) where
  {-# INLINE (>>=) #-}
  m >>= f = ContT (\next -> runContT m (\x -> runContT (f x) next))

instance MonadTrans (ContT r) where
  {-# INLINE lift #-}
  lift m = ContT (m >>=)

instance MonadCont (ContT r m) where
  {-# INLINE callCC #-}
  callCC = callCC

instance MonadReader e m => MonadReader e (ContT r m) where
  ask = lift ask
  local f m = ContT (\next -> ask >>= \outer -> local f (runContT m (local (const outer) . next)))

instance MonadIO m => MonadIO (ContT r m) where
  liftIO m = lift (liftIO m)

instance MonadFail m => MonadFail (ContT r m) where
  fail message = lift (fail message)

instance MonadState s m => MonadState s (ContT r m) where
  {-# INLINE get #-}
  {-# INLINE put #-}
  {-# INLINE state #-}
  get = lift get
  put s = lift (put s)
  state f = lift (state f)
