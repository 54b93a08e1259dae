-- | The transformer that adds failure.
module Control.Monad.Trans.Maybe (MaybeT (..), mapMaybeT, maybeToExceptT, exceptToMaybeT) where

import Control.Monad.Trans.Except
import Lazuli.Effects
import Lazuli.Show (showApplied)

newtype MaybeT m a = MaybeT {runMaybeT :: m (Maybe a)}

mapMaybeT :: (m (Maybe a) -> n (Maybe b)) -> MaybeT m a -> MaybeT n b
mapMaybeT f m = MaybeT (f (runMaybeT m))

maybeToExceptT :: Functor m => e -> MaybeT m a -> ExceptT e m a
maybeToExceptT e m = ExceptT (fmap (maybe (Left e) Right) (runMaybeT m))

exceptToMaybeT :: Functor m => ExceptT e m a -> MaybeT m a
exceptToMaybeT m = MaybeT (fmap (either (const Nothing) Just) (runExceptT m))

instance Functor m => Functor (MaybeT m) where
  {-# INLINE fmap #-}
  fmap f m = MaybeT (fmap (fmap f) (runMaybeT m))

instance Monad m => Applicative (MaybeT m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = MaybeT (return (Just x))
  mf <*> m = mf >>= \f -> liftM f m
  liftA2 f a b = a >>= \x -> liftM (f x) b
  a *> b = a >>= \_ -> b

instance Monad m => Monad (MaybeT m) where
  {-# INLINE (>>=) #-}
  m >>= f = MaybeT (runMaybeT m >>= maybe (return Nothing) (\x -> runMaybeT (f x)))

instance Monad m => MonadPlus (MaybeT m)

instance MonadTrans MaybeT where
  {-# INLINE lift #-}
  lift m = MaybeT (liftM Just m)

instance MonadReader r m => MonadReader r (MaybeT m) where
  {-# INLINE ask #-}
  ask = lift ask
  local f = mapMaybeT (local f)

instance MonadWriter w m => MonadWriter w (MaybeT m) where
  writer pair = lift (writer pair)
  listen = mapMaybeT (\m -> listen m >>= \(result, w) -> return (fmap (\x -> (x, w)) result))
  pass = mapMaybeT (\m -> pass (m >>= \result -> return (fmap fst result, foldr (const . snd) id result)))

instance MonadRWS r w s m => MonadRWS r w s (MaybeT m)

instance MonadCont m => MonadCont (MaybeT m) where
  callCC f = MaybeT (callCC (\exit -> runMaybeT (f (MaybeT . exit . Just))))

instance Monad m => Alternative (MaybeT m) where
  {-# INLINE (<|>) #-}
  empty = MaybeT (return Nothing)
  a <|> b = MaybeT (runMaybeT a >>= \result -> maybe (runMaybeT b) (\_ -> return result) result)

instance Monad m => MonadFail (MaybeT m) where
  fail _ = empty

instance MonadError e m => MonadError e (MaybeT m) where
  throwError e = lift (throwError e)
  catchError m handler = MaybeT (runMaybeT m `catchError` (runMaybeT . handler))

instance MonadIO m => MonadIO (MaybeT m) where
  liftIO m = lift (liftIO m)

instance MonadState s m => MonadState s (MaybeT m) where
  {-# INLINE get #-}
  {-# INLINE put #-}
  {-# INLINE state #-}
  get = lift get
  put s = lift (put s)
  state f = lift (state f)

instance MonadFix m => MonadFix (MaybeT m) where
  mfix f = MaybeT (mfix (runMaybeT . f . result))
    where
      result = maybe (error "mfix (MaybeT): inner computation returned Nothing") id

deriving instance Eq (m (Maybe a)) => Eq (MaybeT m a)

instance Ord (m (Maybe a)) => Ord (MaybeT m a) where
  compare (MaybeT a) (MaybeT b) = compare a b

instance Show (m (Maybe a)) => Show (MaybeT m a) where
  showsPrec precedence (MaybeT m) = showApplied "MaybeT" precedence m

instance Foldable m => Foldable (MaybeT m) where
  foldMap f (MaybeT m) = foldMap (foldMap f) m

instance Traversable m => Traversable (MaybeT m) where
  traverse f (MaybeT m) = MaybeT <$> traverse (traverse f) m
