-- | Local mutation, which nothing outside can see.
module Control.Monad.ST (ST, runST, RealWorld, stToIO) where

import Lazuli.ST
