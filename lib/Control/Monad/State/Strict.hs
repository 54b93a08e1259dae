-- | The strict state monad.
module Control.Monad.State.Strict
  ( StateT (..), State, runState, evalState, execState, mapState, withState, evalStateT, execStateT, mapStateT
  , withStateT, module Control.Monad.State.Class, module Control.Monad, module Control.Monad.Fix
  , module Control.Monad.Trans
  ) where

import Control.Monad
import Control.Monad.Fix
import Control.Monad.State.Class
import Control.Monad.Trans
import Control.Monad.Trans.State.Strict
  ( StateT (..), State, runState, evalState, execState, mapState, withState
  , evalStateT, execStateT, mapStateT, withStateT
  )
