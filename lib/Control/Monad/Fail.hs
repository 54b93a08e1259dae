-- | Failure of a pattern in a monad.
module Control.Monad.Fail (MonadFail (..)) where
