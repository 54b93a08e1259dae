-- | The error transformer.
module Control.Monad.Trans.Except
  ( ExceptT (..), Except, except, runExcept, mapExcept, withExcept, runExceptT, mapExceptT, withExceptT, throwE
  , catchE
  ) where

import Lazuli.Effects
import Lazuli.Show (showApplied)

newtype ExceptT e m a = ExceptT (m (Either e a))

type Except e = ExceptT e Identity

runExceptT :: ExceptT e m a -> m (Either e a)
{-# INLINE runExceptT #-}
runExceptT (ExceptT m) = m

except :: Monad m => Either e a -> ExceptT e m a
except result = ExceptT (return result)

runExcept :: Except e a -> Either e a
runExcept m = runIdentity (runExceptT m)

mapExcept :: (Either e a -> Either e' b) -> Except e a -> Except e' b
mapExcept f = mapExceptT (fmap f)

withExcept :: (e -> e') -> Except e a -> Except e' a
withExcept = withExceptT

mapExceptT :: (m (Either e a) -> n (Either e' b)) -> ExceptT e m a -> ExceptT e' n b
mapExceptT f m = ExceptT (f (runExceptT m))

withExceptT :: Functor m => (e -> e') -> ExceptT e m a -> ExceptT e' m a
withExceptT f = mapExceptT (fmap (either (Left . f) Right))

throwE :: Monad m => e -> ExceptT e m a
{-# INLINE throwE #-}
throwE e = except (Left e)

catchE :: Monad m => ExceptT e m a -> (e -> ExceptT e' m a) -> ExceptT e' m a
{-# INLINE catchE #-}
catchE m handler = ExceptT (runExceptT m >>= either (\e -> runExceptT (handler e)) (\x -> return (Right x)))

instance Functor m => Functor (ExceptT e m) where
  {-# INLINE fmap #-}
  fmap f m = ExceptT (fmap (fmap f) (runExceptT m))

instance Monad m => Applicative (ExceptT e m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = ExceptT (return (Right x))
  mf <*> m = mf >>= \f -> liftM f m
  liftA2 f a b = a >>= \x -> liftM (f x) b
  a *> b = a >>= \_ -> b

instance Monad m => Monad (ExceptT e m) where
  {-# INLINE (>>=) #-}
  m >>= f = ExceptT (runExceptT m >>= either (\e -> return (Left e)) (\x -> runExceptT (f x)))

instance (Monad m, Monoid e) => MonadPlus (ExceptT e m)

instance MonadTrans (ExceptT e) where
  {-# INLINE lift #-}
  lift m = ExceptT (liftM Right m)

instance MonadReader r m => MonadReader r (ExceptT e m) where
  {-# INLINE ask #-}
  ask = lift ask
  local f = mapExceptT (local f)

instance MonadWriter w m => MonadWriter w (ExceptT e m) where
  writer pair = lift (writer pair)
  listen = mapExceptT (\m -> listen m >>= \(result, w) -> return (fmap (\x -> (x, w)) result))
  pass = mapExceptT (\m -> pass (m >>= \result -> return (fmap fst result, foldr (const . snd) id result)))

instance MonadRWS r w s m => MonadRWS r w s (ExceptT e m)

instance MonadCont m => MonadCont (ExceptT e m) where
  callCC f = ExceptT (callCC (\exit -> runExceptT (f (ExceptT . exit . Right))))

instance (Monad m, Monoid e) => Alternative (ExceptT e m) where
  empty = throwE mempty
  a <|> b = a `catchE` \e -> ExceptT (liftM (either (Left . (e <>)) Right) (runExceptT b))

instance Monad m => MonadError e (ExceptT e m) where
  throwError = throwE
  catchError = catchE

instance MonadIO m => MonadIO (ExceptT e m) where
  liftIO m = lift (liftIO m)

instance MonadFail m => MonadFail (ExceptT e m) where
  fail message = lift (fail message)

instance MonadState s m => MonadState s (ExceptT e m) where
  {-# INLINE get #-}
  {-# INLINE put #-}
  {-# INLINE state #-}
  get = lift get
  put s = lift (put s)
  state f = lift (state f)

instance MonadFix m => MonadFix (ExceptT e m) where
  mfix f = ExceptT (mfix (runExceptT . f . result))
    where
      result = either (\_ -> error "mfix (ExceptT): inner computation returned Left value") id

deriving instance Eq (m (Either e a)) => Eq (ExceptT e m a)

instance Ord (m (Either e a)) => Ord (ExceptT e m a) where
  compare (ExceptT a) (ExceptT b) = compare a b

instance Show (m (Either e a)) => Show (ExceptT e m a) where
  showsPrec precedence (ExceptT m) = showApplied "ExceptT" precedence m

instance Foldable m => Foldable (ExceptT e m) where
  foldMap f (ExceptT m) = foldMap (foldMap f) m

instance Traversable m => Traversable (ExceptT e m) where
  traverse f (ExceptT m) = ExceptT <$> traverse (traverse f) m
