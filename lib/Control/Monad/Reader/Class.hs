-- | Monads with an environment.
module Control.Monad.Reader.Class (MonadReader (..), asks) where

import Lazuli.Effects

asks :: MonadReader r m => (r -> a) -> m a
{-# INLINE asks #-}
asks f = reader f
