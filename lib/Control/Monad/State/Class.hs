-- | Monads with a state.
module Control.Monad.State.Class (MonadState (..), modify, modify', gets) where

import Lazuli.Effects

modify :: MonadState s m => (s -> s) -> m ()
{-# INLINE modify #-}
modify f = state (\s -> ((), f s))

modify' :: MonadState s m => (s -> s) -> m ()
{-# INLINE modify' #-}
modify' f = get >>= \s -> put $! f s

gets :: MonadState s m => (s -> a) -> m a
{-# INLINE gets #-}
gets f = liftM f get
