-- | The reader transformer.
module Control.Monad.Trans.Reader
  ( ReaderT (..), Reader, runReader, mapReader, withReader, mapReaderT, withReaderT, reader, ask, local, asks
  ) where

import Lazuli.Effects hiding (ask, local, reader)
import Lazuli.Monad (Monad (..))

newtype ReaderT r m a = ReaderT {runReaderT :: r -> m a}

type Reader r = ReaderT r Identity

runReader :: Reader r a -> r -> a
{-# INLINE runReader #-}
runReader m r = runIdentity (runReaderT m r)

mapReader :: (a -> b) -> Reader r a -> Reader r b
mapReader = fmap

withReader :: (r' -> r) -> Reader r a -> Reader r' a
withReader = withReaderT

mapReaderT :: (m a -> n b) -> ReaderT r m a -> ReaderT r n b
{-# INLINE mapReaderT #-}
mapReaderT f m = ReaderT (\r -> f (runReaderT m r))

withReaderT :: (r' -> r) -> ReaderT r m a -> ReaderT r' m a
{-# INLINE withReaderT #-}
withReaderT f m = ReaderT (\r -> runReaderT m (f r))

reader :: Monad m => (r -> a) -> ReaderT r m a
{-# INLINE reader #-}
reader f = ReaderT (\r -> return (f r))

asks :: Monad m => (r -> a) -> ReaderT r m a
{-# INLINE asks #-}
asks f = reader f

ask :: Monad m => ReaderT r m r
{-# INLINE ask #-}
ask = reader id

local :: (r -> r) -> ReaderT r m a -> ReaderT r m a
{-# INLINE local #-}
local f m = withReaderT f m

instance Functor m => Functor (ReaderT r m) where
  {-# INLINE fmap #-}
  fmap f m = mapReaderT (fmap f) m

instance Applicative m => Applicative (ReaderT r m) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = ReaderT (\_ -> pure x)
  mf <*> m = ReaderT (\r -> runReaderT mf r <*> runReaderT m r)
  liftA2 f a b = ReaderT (\r -> liftA2 f (runReaderT a r) (runReaderT b r))
  a *> b = ReaderT (\r -> runReaderT a r *> runReaderT b r)

instance Monad m => Monad (ReaderT r m) where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  m >>= f = ReaderT (\r -> runReaderT m r >>= \x -> runReaderT (f x) r)
  foldActions f start xs = ReaderT (\r -> foldActions (\acc x -> runReaderT (f acc x) r) start xs)

instance Alternative m => Alternative (ReaderT r m) where
  {-# INLINE (<|>) #-}
  empty = ReaderT (\_ -> empty)
  a <|> b = ReaderT (\r -> runReaderT a r <|> runReaderT b r)

instance MonadPlus m => MonadPlus (ReaderT r m) where
  {-# INLINE mplus #-}
  mzero = ReaderT (\_ -> mzero)
  mplus a b = ReaderT (\r -> runReaderT a r `mplus` runReaderT b r)

instance MonadFix m => MonadFix (ReaderT r m) where
  mfix f = ReaderT (\r -> mfix (\x -> runReaderT (f x) r))

instance MonadTrans (ReaderT r) where
  {-# INLINE lift #-}
  lift m = ReaderT (\_ -> m)

instance MonadIO m => MonadIO (ReaderT r m) where
  liftIO m = lift (liftIO m)

instance MonadFail m => MonadFail (ReaderT r m) where
  fail message = lift (fail message)

instance MonadState s m => MonadState s (ReaderT r m) where
  {-# INLINE get #-}
  {-# INLINE put #-}
  {-# INLINE state #-}
  get = lift get
  put s = lift (put s)
  state f = lift (state f)

instance Monad m => MonadReader r (ReaderT r m) where
  {-# INLINE ask #-}
  {-# INLINE local #-}
  {-# INLINE reader #-}
  ask = ask
  local = local
  reader = reader

instance MonadWriter w m => MonadWriter w (ReaderT r m) where
  {-# INLINE writer #-}
  writer pair = lift (writer pair)
  listen = mapReaderT listen
  pass = mapReaderT pass

instance MonadError e m => MonadError e (ReaderT r m) where
  throwError e = lift (throwError e)
  catchError m handler = ReaderT (\r -> runReaderT m r `catchError` \e -> runReaderT (handler e) r)

instance MonadCont m => MonadCont (ReaderT r m) where
  callCC f = ReaderT (\r -> callCC (\exit -> runReaderT (f (lift . exit)) r))
