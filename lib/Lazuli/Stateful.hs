{-# LANGUAGE ScopedTypeVariables #-}

-- | The instances that both forms of StateT borrow.
module Lazuli.Stateful (Stateful) where

import Lazuli.Effects

newtype Stateful z s m a = Stateful {run :: s -> m (a, s)}

instance (Manner z, Functor m) => Functor (Stateful z s m) where
  {-# INLINE fmap #-}
  fmap f m = Stateful (\s -> fmap (unpair @z (\x next -> (f x, next))) (run m s))

instance (Manner z, Monad m) => Applicative (Stateful z s m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = Stateful (\s -> return (x, s))
  mf <*> m = mf >>= \f -> liftM f m
  liftA2 f a b = a >>= \x -> liftM (f x) b
  a *> b = a >>= \_ -> b

instance (Manner z, Monad m) => Monad (Stateful z s m) where
  {-# INLINE (>>=) #-}
  m >>= f = Stateful (\s -> run m s >>= unpair @z (\x next -> run (f x) next))

instance (Manner z, MonadPlus m) => Alternative (Stateful z s m) where
  {-# INLINE (<|>) #-}
  empty = Stateful (\_ -> mzero)
  a <|> b = Stateful (\s -> run a s `mplus` run b s)

instance (Manner z, MonadPlus m) => MonadPlus (Stateful z s m)

instance (Manner z, MonadFail m) => MonadFail (Stateful z s m) where
  fail message = Stateful (\_ -> fail message)

instance (Manner z, MonadFix m) => MonadFix (Stateful z s m) where
  mfix f = Stateful (\s -> mfix (\ ~(x, _) -> run (f x) s))

instance MonadTrans (Stateful z s) where
  {-# INLINE lift #-}
  lift m = Stateful (\s -> m >>= \x -> return (x, s))

instance (Manner z, MonadIO m) => MonadIO (Stateful z s m) where
  liftIO m = lift (liftIO m)

instance (Manner z, Monad m) => MonadState s (Stateful z s m) where
  {-# INLINE state #-}
  state f = Stateful (\s -> return (f s))

instance (Manner z, MonadReader r m) => MonadReader r (Stateful z s m) where
  {-# INLINE ask #-}
  {-# INLINE local #-}
  ask = lift ask
  local f m = Stateful (\s -> local f (run m s))

instance (Manner z, MonadWriter w m) => MonadWriter w (Stateful z s m) where
  {-# INLINE writer #-}
  writer pair = lift (writer pair)
  listen m = Stateful $ \s ->
    listen (run m s) >>= unpair @z (\pair w -> unpair @z (\x next -> return ((x, w), next)) pair)
  pass m = Stateful (\s -> pass (run m s >>= unpair @z (\pair next -> unpair @z (\x f -> return ((x, next), f)) pair)))

instance (Manner z, MonadError e m) => MonadError e (Stateful z s m) where
  {-# INLINE throwError #-}
  throwError e = lift (throwError e)
  catchError m handler = Stateful (\s -> run m s `catchError` \e -> run (handler e) s)

instance (Manner z, MonadCont m) => MonadCont (Stateful z s m) where
  callCC f = Stateful (\s -> callCC (\exit -> run (f (\x -> Stateful (\now -> exit (x, now)))) s))
