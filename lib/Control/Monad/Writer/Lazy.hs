-- | The lazy writer monad.
module Control.Monad.Writer.Lazy
  ( WriterT (..), Writer, runWriter, execWriter, mapWriter, execWriterT, mapWriterT, module Control.Monad.Writer.Class
  , module Control.Monad, module Control.Monad.Fix, module Control.Monad.Trans, module Data.Monoid
  ) where

import Control.Monad
import Control.Monad.Fix
import Control.Monad.Trans
import Control.Monad.Trans.Writer.Lazy
  (WriterT (..), Writer, runWriter, execWriter, mapWriter, execWriterT, mapWriterT)
import Control.Monad.Writer.Class
import Data.Monoid
