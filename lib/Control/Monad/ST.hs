-- | Local mutation, which nothing outside can see.
module Control.Monad.ST (ST, runST) where

import Lazuli.ST
