{-# LANGUAGE RankNTypes #-}

-- | The calls that led to a function with `HasCallStack` in its context.
module GHC.Stack
  ( HasCallStack, CallStack, callStack, withFrozenCallStack, getCallStack, prettyCallStack, emptyCallStack
  , freezeCallStack, fromCallSiteList, popCallStack, pushCallStack, SrcLoc (..), prettySrcLoc
  ) where

import Lazuli.Stack

deriving instance Eq SrcLoc

deriving instance Show SrcLoc

instance Show CallStack where
  showsPrec _ = shows . getCallStack

foreign import prim "Coerce" withStack :: (HasCallStack => a) -> CallStack -> a

callStack :: HasCallStack => CallStack
callStack = popCallStack givenStack

withFrozenCallStack :: HasCallStack => (HasCallStack => a) -> a
withFrozenCallStack x = withStack x (freezeCallStack (popCallStack givenStack))

emptyCallStack :: CallStack
emptyCallStack = EmptyCallStack

freezeCallStack :: CallStack -> CallStack
freezeCallStack = FreezeCallStack

fromCallSiteList :: [(String, SrcLoc)] -> CallStack
fromCallSiteList = foldr PushCallStack EmptyCallStack

popCallStack :: CallStack -> CallStack
popCallStack (PushCallStack _ stack) = stack
popCallStack stack = stack
