-- | A constraint that always holds.
module GHC.Stack (HasCallStack) where

class HasCallStack

instance HasCallStack
