-- | The lazy state transformer.
module Control.Monad.Trans.State.Lazy
  ( StateT (..), State, runState, evalState, execState, mapState, withState, evalStateT, execStateT, mapStateT
  , withStateT, state, get, put, modify, modify', gets, liftCallCC'
  ) where

import qualified Control.Monad.State.Class as Any
import Lazuli.Effects hiding (get, put, state)
import Lazuli.Stateful

newtype StateT s m a = StateT {runStateT :: s -> m (a, s)}
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadFix, MonadIO) via Stateful Lazily s m
  deriving (MonadState s, MonadReader r, MonadWriter w, MonadError e, MonadCont) via Stateful Lazily s m
  deriving (MonadTrans) via Stateful Lazily s

type State s = StateT s Identity

runState :: State s a -> s -> (a, s)
{-# INLINE runState #-}
runState m s = runIdentity (runStateT m s)

evalState :: State s a -> s -> a
{-# INLINE evalState #-}
evalState m s = fst (runState m s)

execState :: State s a -> s -> s
{-# INLINE execState #-}
execState m s = snd (runState m s)

evalStateT :: Monad m => StateT s m a -> s -> m a
{-# INLINE evalStateT #-}
evalStateT m s = runStateT m s >>= unpair @Lazily (\x _ -> return x)

execStateT :: Monad m => StateT s m a -> s -> m s
{-# INLINE execStateT #-}
execStateT m s = runStateT m s >>= unpair @Lazily (\_ end -> return end)

mapState :: ((a, s) -> (b, s)) -> State s a -> State s b
mapState f = mapStateT (fmap f)

mapStateT :: (m (a, s) -> n (b, s)) -> StateT s m a -> StateT s n b
mapStateT f m = StateT (f . runStateT m)

withState :: (s -> s) -> State s a -> State s a
withState = withStateT

withStateT :: (s -> s) -> StateT s m a -> StateT s m a
withStateT f m = StateT (runStateT m . f)

state :: Monad m => (s -> (a, s)) -> StateT s m a
{-# INLINE state #-}
state = Any.state

get :: Monad m => StateT s m s
{-# INLINE get #-}
get = Any.get

put :: Monad m => s -> StateT s m ()
{-# INLINE put #-}
put = Any.put

modify :: Monad m => (s -> s) -> StateT s m ()
{-# INLINE modify #-}
modify = Any.modify

modify' :: Monad m => (s -> s) -> StateT s m ()
{-# INLINE modify' #-}
modify' = Any.modify'

gets :: Monad m => (s -> a) -> StateT s m a
{-# INLINE gets #-}
gets = Any.gets

liftCallCC' ::
  ((((a, s) -> m (b, s)) -> m (a, s)) -> m (a, s)) -> ((a -> StateT s m b) -> StateT s m a) -> StateT s m a
liftCallCC' inner f = StateT (\s -> inner (\exit -> runStateT (f (\x -> StateT (\now -> exit (x, now)))) s))
