-- | The monad without effects.
module Control.Monad.Identity (Identity (..), IdentityT (..), mapIdentityT, module Control.Monad, module Control.Monad.Fix) where

import Control.Monad
import Control.Monad.Fix
import Control.Monad.Trans.Identity
import Data.Functor.Identity
