-- | The transformer that adds nothing.
module Control.Monad.Trans.Identity (IdentityT (..), mapIdentityT) where

import Lazuli.Effects
import Lazuli.Show (showApplied)

newtype IdentityT m a = IdentityT {runIdentityT :: m a}
  deriving newtype (Eq, Ord, Functor, Foldable, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadFix, MonadIO)
  deriving newtype (MonadState s, MonadReader r, MonadWriter w, MonadRWS r w s, MonadError e, MonadCont)
  deriving stock (Traversable)

mapIdentityT :: (m a -> n b) -> IdentityT m a -> IdentityT n b
mapIdentityT f = IdentityT . f . runIdentityT

instance MonadTrans IdentityT where
  lift = IdentityT

instance Show (m a) => Show (IdentityT m a) where
  showsPrec precedence (IdentityT m) = showApplied "IdentityT" precedence m
