-- | Sparks, and a number to divide work by.
module GHC.Conc (par, pseq, numCapabilities, getNumCapabilities) where

import Control.Parallel

-- | It is the same on any cluster, since a result may depend on it.
numCapabilities :: Int
numCapabilities = 64

getNumCapabilities :: IO Int
getNumCapabilities = pure numCapabilities
