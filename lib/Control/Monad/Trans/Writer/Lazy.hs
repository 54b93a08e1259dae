-- | The lazy writer transformer.
module Control.Monad.Trans.Writer.Lazy
  ( WriterT (..), Writer, runWriter, execWriter, mapWriter, execWriterT, mapWriterT, writer, tell, listen, listens
  , pass, censor
  ) where

import Lazuli.Effects hiding (listen, pass, tell, writer)
import Lazuli.Logging
import Lazuli.Show (showApplied)

newtype WriterT w m a = WriterT {runWriterT :: m (a, w)}
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadFix, MonadIO) via Logging Lazily w m
  deriving (MonadState s, MonadReader r, MonadWriter w, MonadError e, MonadCont) via Logging Lazily w m
  deriving (MonadTrans) via Logging Lazily w

deriving instance Eq (m (a, w)) => Eq (WriterT w m a)

instance Ord (m (a, w)) => Ord (WriterT w m a) where
  compare (WriterT a) (WriterT b) = compare a b

instance Show (m (a, w)) => Show (WriterT w m a) where
  showsPrec precedence (WriterT m) = showApplied "WriterT" precedence m

instance Foldable m => Foldable (WriterT w m) where
  foldMap f (WriterT m) = foldMap (\(x, _) -> f x) m

instance Traversable m => Traversable (WriterT w m) where
  traverse f (WriterT m) = WriterT <$> traverse (\(x, w) -> (\y -> (y, w)) <$> f x) m

type Writer w = WriterT w Identity

runWriter :: Writer w a -> (a, w)
runWriter m = runIdentity (runWriterT m)

execWriter :: Writer w a -> w
execWriter m = snd (runWriter m)

execWriterT :: Monad m => WriterT w m a -> m w
execWriterT m = runWriterT m >>= unpair @Lazily (\_ w -> return w)

mapWriter :: ((a, w) -> (b, w')) -> Writer w a -> Writer w' b
mapWriter f = mapWriterT (fmap f)

mapWriterT :: (m (a, w) -> n (b, w')) -> WriterT w m a -> WriterT w' n b
mapWriterT f m = WriterT (f (runWriterT m))

writer :: Monad m => (a, w) -> WriterT w m a
writer pair = WriterT (return pair)

tell :: Monad m => w -> WriterT w m ()
tell w = writer ((), w)

listen :: Monad m => WriterT w m a -> WriterT w m (a, w)
listen = listens id

listens :: Monad m => (w -> b) -> WriterT w m a -> WriterT w m (a, b)
listens f = mapWriterT (>>= unpair @Lazily (\x w -> return ((x, f w), w)))

pass :: Monad m => WriterT w m (a, w -> w) -> WriterT w m a
pass = mapWriterT (>>= unpair @Lazily (\pair w -> unpair @Lazily (\x f -> return (x, f w)) pair))

censor :: Monad m => (w -> w) -> WriterT w m a -> WriterT w m a
censor f = mapWriterT (>>= unpair @Lazily (\x w -> return (x, f w)))
