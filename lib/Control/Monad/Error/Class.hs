-- | Monads with errors.
module Control.Monad.Error.Class (MonadError (..), liftEither) where

import Lazuli.Effects

liftEither :: MonadError e m => Either e a -> m a
{-# INLINE liftEither #-}
liftEither m = either throwError return m
