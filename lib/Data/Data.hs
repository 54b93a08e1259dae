-- | Only the names of the classes, so that they can be derived.
module Data.Data (Data, Typeable) where

import Data.Typeable

class Data a
