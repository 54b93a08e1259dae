-- | A constraint that always holds.
module GHC.Stack (HasCallStack, withFrozenCallStack) where

class HasCallStack

instance HasCallStack

withFrozenCallStack :: HasCallStack => (HasCallStack => a) -> a
withFrozenCallStack x = x
