-- | Monads with continuations.
module Control.Monad.Cont.Class (MonadCont (..)) where

import Lazuli.Effects
