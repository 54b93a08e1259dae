-- | Tasks that talk through variables which are written once: see [the guide](parallel-programs.md#the-monad-par).
module Control.Monad.Par (module Control.Monad.Par.Scheds.Trace, module Control.Monad.Par.Combinator, NFData) where

import Control.DeepSeq (NFData)
import Control.Monad.Par.Combinator
import Control.Monad.Par.Scheds.Trace
