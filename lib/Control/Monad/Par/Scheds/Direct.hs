-- | The same as "Control.Monad.Par.Scheds.Trace".
module Control.Monad.Par.Scheds.Direct (module Control.Monad.Par.Scheds.Trace) where

import Control.Monad.Par.Scheds.Trace
