-- | Monads with a log.
module Control.Monad.Writer.Class (MonadWriter (..), listens, censor) where

import Lazuli.Effects

listens :: MonadWriter w m => (w -> b) -> m a -> m (a, b)
listens f m = listen m >>= \ ~(x, w) -> return (x, f w)

censor :: MonadWriter w m => (w -> w) -> m a -> m a
censor f m = pass (m >>= \x -> return (x, f))
