{-# LANGUAGE AllowAmbiguousTypes #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | The classes of mtl, and their instances for the Prelude's monads. The transformers import this, and each has all
-- its instances beside it.
module Lazuli.Effects (module Lazuli.Effects, module Export) where

import Control.Applicative as Export (Alternative (..), liftA2)
import Control.Monad as Export (MonadPlus (..), liftM)
import Control.Monad.Fix as Export
import Control.Monad.Trans as Export
import Data.Functor.Identity as Export

class Monad m => MonadState s m | m -> s where
  get :: m s
  put :: s -> m ()
  state :: (s -> (a, s)) -> m a

  {-# INLINE get #-}
  {-# INLINE put #-}
  get = state (\s -> (s, s))
  put s = state (\_ -> ((), s))
  state f = get >>= \s -> let (x, next) = f s in put next >> return x

class Monad m => MonadReader r m | m -> r where
  ask :: m r
  local :: (r -> r) -> m a -> m a
  reader :: (r -> a) -> m a

  {-# INLINE reader #-}
  ask = reader id
  reader f = liftM f ask

class (Monoid w, Monad m) => MonadWriter w m | m -> w where
  writer :: (a, w) -> m a
  tell :: w -> m ()
  listen :: m a -> m (a, w)
  pass :: m (a, w -> w) -> m a

  {-# INLINE tell #-}
  writer ~(x, w) = tell w >> return x
  tell w = writer ((), w)

class (MonadReader r m, MonadWriter w m, MonadState s m) => MonadRWS r w s m | m -> r, m -> w, m -> s

class Monad m => MonadError e m | m -> e where
  throwError :: e -> m a
  catchError :: m a -> (e -> m a) -> m a

class Monad m => MonadCont m where
  callCC :: ((a -> m b) -> m a) -> m a

instance MonadReader r ((->) r) where
  ask = id
  local f m = m . f
  reader f = f

instance Monoid w => MonadWriter w ((,) w) where
  writer ~(x, w) = (w, x)
  listen ~(w, x) = (w, (x, w))
  pass ~(w, (x, f)) = (f w, x)

instance MonadError e (Either e) where
  throwError = Left
  catchError m handler = either handler Right m

instance MonadError () Maybe where
  throwError () = Nothing
  catchError m handler = maybe (handler ()) Just m

-- | Whether a transformer takes its tuples apart at once. Its lazy and its strict form differ in nothing else.
class Manner z where
  isStrict :: Bool

data Lazily

data Strictly

instance Manner Lazily where
  isStrict = False

instance Manner Strictly where
  isStrict = True

unpair :: forall z a b r. Manner z => (a -> b -> r) -> (a, b) -> r
{-# INLINE unpair #-}
unpair f pair
  | isStrict @z = case pair of (a, b) -> f a b
  | otherwise = let (a, b) = pair in f a b

untriple :: forall z a b c r. Manner z => (a -> b -> c -> r) -> (a, b, c) -> r
{-# INLINE untriple #-}
untriple f triple
  | isStrict @z = case triple of (a, b, c) -> f a b c
  | otherwise = let (a, b, c) = triple in f a b c
