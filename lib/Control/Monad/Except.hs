-- | The error monad.
module Control.Monad.Except
  ( ExceptT (..), Except, runExcept, mapExcept, withExcept, runExceptT, mapExceptT, withExceptT
  , module Control.Monad.Error.Class, module Control.Monad, module Control.Monad.Fix, module Control.Monad.Trans
  ) where

import Control.Monad
import Control.Monad.Error.Class
import Control.Monad.Fix
import Control.Monad.Trans
import Control.Monad.Trans.Except
  (ExceptT (..), Except, runExcept, mapExcept, withExcept, runExceptT, mapExceptT, withExceptT)
