{-# LANGUAGE ScopedTypeVariables #-}

-- | The instances that both forms of WriterT borrow.
module Lazuli.Logging (Logging) where

import Lazuli.Effects

newtype Logging z w m a = Logging {run :: m (a, w)}

instance (Manner z, Functor m) => Functor (Logging z w m) where
  {-# INLINE fmap #-}
  fmap f m = Logging (fmap (unpair @z (\x w -> (f x, w))) (run m))

instance (Manner z, Monoid w, Applicative m) => Applicative (Logging z w m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  pure x = Logging (pure (x, mempty))
  mf <*> m = Logging (liftA2 (\a b -> unpair @z (\f w -> unpair @z (\x w' -> (f x, w <> w')) b) a) (run mf) (run m))

instance (Manner z, Monoid w, Monad m) => Monad (Logging z w m) where
  {-# INLINE (>>=) #-}
  m >>= f = Logging (run m >>= unpair @z (\x w -> run (f x) >>= unpair @z (\y w' -> return (y, w <> w'))))

instance (Manner z, Monoid w, Alternative m) => Alternative (Logging z w m) where
  empty = Logging empty
  a <|> b = Logging (run a <|> run b)

instance (Manner z, Monoid w, MonadPlus m) => MonadPlus (Logging z w m) where
  mzero = Logging mzero
  mplus a b = Logging (run a `mplus` run b)

instance (Manner z, Monoid w, MonadFix m) => MonadFix (Logging z w m) where
  mfix f = Logging (mfix (\ ~(x, _) -> run (f x)))

instance Monoid w => MonadTrans (Logging z w) where
  {-# INLINE lift #-}
  lift m = Logging (m >>= \x -> return (x, mempty))

instance (Manner z, Monoid w, MonadIO m) => MonadIO (Logging z w m) where
  liftIO m = lift (liftIO m)

instance (Manner z, Monoid w, MonadFail m) => MonadFail (Logging z w m) where
  fail message = lift (fail message)

instance (Manner z, Monoid w, MonadState s m) => MonadState s (Logging z w m) where
  {-# INLINE get #-}
  {-# INLINE put #-}
  {-# INLINE state #-}
  get = lift get
  put s = lift (put s)
  state f = lift (state f)

instance (Manner z, Monoid w, MonadReader r m) => MonadReader r (Logging z w m) where
  ask = lift ask
  local f m = Logging (local f (run m))

instance (Manner z, Monoid w, Monad m) => MonadWriter w (Logging z w m) where
  {-# INLINE writer #-}
  writer pair = Logging (return pair)
  listen m = Logging (run m >>= unpair @z (\x w -> return ((x, w), w)))
  pass m = Logging (run m >>= unpair @z (\pair w -> unpair @z (\x f -> return (x, f w)) pair))

instance (Manner z, Monoid w, MonadError e m) => MonadError e (Logging z w m) where
  throwError e = lift (throwError e)
  catchError m handler = Logging (run m `catchError` \e -> run (handler e))

instance (Manner z, Monoid w, MonadCont m) => MonadCont (Logging z w m) where
  callCC f = Logging (callCC (\exit -> run (f (\x -> Logging (exit (x, mempty))))))
