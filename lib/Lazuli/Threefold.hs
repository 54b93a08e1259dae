{-# LANGUAGE ScopedTypeVariables #-}

-- | The instances that both forms of RWST borrow.
module Lazuli.Threefold (Threefold) where

import Lazuli.Effects

newtype Threefold z r w s m a = Threefold {run :: r -> s -> m (a, s, w)}

instance (Manner z, Functor m) => Functor (Threefold z r w s m) where
  {-# INLINE fmap #-}
  fmap f m = Threefold (\r s -> fmap (untriple @z (\x next w -> (f x, next, w))) (run m r s))

instance (Manner z, Monoid w, Monad m) => Applicative (Threefold z r w s m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = Threefold (\_ s -> return (x, s, mempty))
  mf <*> m = mf >>= \f -> fmap f m
  liftA2 f a b = a >>= \x -> fmap (f x) b
  a *> b = a >>= \_ -> b

instance (Manner z, Monoid w, Monad m) => Monad (Threefold z r w s m) where
  {-# INLINE (>>=) #-}
  m >>= f = Threefold $ \r s ->
    run m r s >>= untriple @z (\x next w -> run (f x) r next >>= untriple @z (\y end w' -> return (y, end, w <> w')))

instance (Manner z, Monoid w, MonadPlus m) => Alternative (Threefold z r w s m) where
  empty = Threefold (\_ _ -> mzero)
  a <|> b = Threefold (\r s -> run a r s `mplus` run b r s)

instance (Manner z, Monoid w, MonadPlus m) => MonadPlus (Threefold z r w s m)

instance Monoid w => MonadTrans (Threefold z r w s) where
  {-# INLINE lift #-}
  lift m = Threefold (\_ s -> m >>= \x -> return (x, s, mempty))

instance (Manner z, Monoid w, MonadIO m) => MonadIO (Threefold z r w s m) where
  liftIO m = lift (liftIO m)

instance (Manner z, Monoid w, MonadFail m) => MonadFail (Threefold z r w s m) where
  fail message = lift (fail message)

instance (Manner z, Monoid w, Monad m) => MonadState s (Threefold z r w s m) where
  {-# INLINE state #-}
  state f = Threefold (\_ s -> unpair @z (\x next -> return (x, next, mempty)) (f s))

instance (Manner z, Monoid w, Monad m) => MonadReader r (Threefold z r w s m) where
  {-# INLINE ask #-}
  ask = Threefold (\r s -> return (r, s, mempty))
  local f m = Threefold (\r s -> run m (f r) s)

instance (Manner z, Monoid w, Monad m) => MonadWriter w (Threefold z r w s m) where
  {-# INLINE writer #-}
  writer (x, w) = Threefold (\_ s -> return (x, s, w))
  listen m = Threefold (\r s -> run m r s >>= untriple @z (\x next w -> return ((x, w), next, w)))
  pass m = Threefold $ \r s ->
    run m r s >>= untriple @z (\pair next w -> unpair @z (\x f -> return (x, next, f w)) pair)

instance (Manner z, Monoid w, Monad m) => MonadRWS r w s (Threefold z r w s m)

instance (Manner z, Monoid w, MonadError e m) => MonadError e (Threefold z r w s m) where
  throwError e = lift (throwError e)
  catchError m handler = Threefold (\r s -> run m r s `catchError` \e -> run (handler e) r s)

instance (Manner z, Monoid w, MonadCont m) => MonadCont (Threefold z r w s m) where
  callCC f = Threefold (\r s -> callCC (\exit -> run (f (\x -> Threefold (\_ now -> exit (x, now, mempty)))) r s))

instance (Manner z, Monoid w, MonadFix m) => MonadFix (Threefold z r w s m) where
  mfix f = Threefold (\r s -> mfix (\ ~(x, _, _) -> run (f x) r s))
