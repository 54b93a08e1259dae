-- | The strict writer transformer.
module Control.Monad.Trans.Writer.Strict
  ( WriterT (..), Writer, runWriter, execWriter, mapWriter, execWriterT, mapWriterT, writer, tell, listen, listens
  , pass, censor
  ) where

import Lazuli.Effects hiding (listen, pass, tell, writer)
import Lazuli.Logging

newtype WriterT w m a = WriterT {runWriterT :: m (a, w)}
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadFail, MonadFix, MonadIO) via Logging Strictly w m
  deriving (MonadState s, MonadReader r, MonadWriter w, MonadError e, MonadCont) via Logging Strictly w m
  deriving (MonadTrans) via Logging Strictly w

type Writer w = WriterT w Identity

runWriter :: Writer w a -> (a, w)
runWriter m = runIdentity (runWriterT m)

execWriter :: Writer w a -> w
execWriter m = snd (runWriter m)

execWriterT :: Monad m => WriterT w m a -> m w
execWriterT m = runWriterT m >>= unpair @Strictly (\_ w -> return w)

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
listens f = mapWriterT (>>= unpair @Strictly (\x w -> return ((x, f w), w)))

pass :: Monad m => WriterT w m (a, w -> w) -> WriterT w m a
pass = mapWriterT (>>= unpair @Strictly (\pair w -> unpair @Strictly (\x f -> return (x, f w)) pair))

censor :: Monad m => (w -> w) -> WriterT w m a -> WriterT w m a
censor f = mapWriterT (>>= unpair @Strictly (\x w -> return (x, f w)))
