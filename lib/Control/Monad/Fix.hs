-- | Recursion in a monad.
module Control.Monad.Fix (MonadFix (..), fix) where

import Data.Function (fix)
import Data.Maybe (fromJust)

class Monad m => MonadFix m where
  mfix :: (a -> m a) -> m a

instance MonadFix Maybe where
  mfix f = let m = f (fromJust m) in m

instance MonadFix (Either e) where
  mfix f = let m = f (either (\_ -> error "mfix Either: Left") id m) in m

instance MonadFix [] where
  mfix f = case fix (f . head) of
    [] -> []
    x : _ -> x : mfix (tail . f)

instance MonadFix ((->) r) where
  mfix f r = fix (`f` r)

instance MonadFix IO where
  mfix = leftOutFix

foreign import prim "LeftOut actions inside a thunk (the instance MonadFix IO); tie the knot with `let`, or an `IORef`"
  leftOutFix :: (a -> IO a) -> IO a
