{-# LANGUAGE NoImplicitPrelude #-}

-- | Stacks of calls. See Note [Call stacks] in the compiler.
module Lazuli.Stack where

import Lazuli.Base
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim

-- | The compiler supplies the method.
class HasCallStack where
  givenStack :: CallStack

instance HasCallStack

data CallStack = EmptyCallStack | PushCallStack (String, SrcLoc) CallStack | FreezeCallStack CallStack

data SrcLoc = SrcLoc
  { srcLocPackage, srcLocModule, srcLocFile :: String
  , srcLocStartLine, srcLocStartCol, srcLocEndLine, srcLocEndCol :: Int
  }

pushCallStack :: (String, SrcLoc) -> CallStack -> CallStack
pushCallStack _ frozen@(FreezeCallStack _) = frozen
pushCallStack call stack = PushCallStack call stack

getCallStack :: CallStack -> [(String, SrcLoc)]
getCallStack EmptyCallStack = []
getCallStack (PushCallStack call stack) = call : getCallStack stack
getCallStack (FreezeCallStack stack) = getCallStack stack

prettyCallStack :: CallStack -> String
prettyCallStack stack = withHeading (foldr callLine [] (getCallStack stack))

-- | For a failure. Of a deep recursion, it has only the first and the last hundred calls.
abridged :: CallStack -> String
abridged stack = withHeading (go 0 calls)
  where
    calls = getCallStack stack
    left = count (-200) calls

    count :: Int -> [a] -> Int
    count n [] = n
    count n (_ : rest) = (count $! n + 1) rest

    go _ [] = []
    go at (call : rest)
      | at < 100 || left < 2 || at >= 100 + left = callLine call (go (at + 1) rest)
      | at == 100 = joined ["\n  ... ", digits left " more calls", go (at + 1) rest]
      | otherwise = go (at + 1) rest

withHeading :: String -> String
withHeading [] = []
withHeading calls = joined ["CallStack (from HasCallStack):", calls]

callLine :: (String, SrcLoc) -> String -> String
callLine (name, place) rest = joined ["\n  ", name, ", called at ", prettySrcLoc place, rest]

prettySrcLoc :: SrcLoc -> String
prettySrcLoc (SrcLoc package home file line column _ _) =
  joined [file, ":", digits line ":", digits column " in ", package, ":", home]

-- | The last part is not copied.
joined :: [String] -> String
joined [] = []
joined [part] = part
joined (part : parts) = foldr (:) (joined parts) part

-- | The class Show needs `error`, and so this module.
digits :: Int -> String -> String
digits number rest = if number < 0 then '-' : go number rest else go number rest
  where
    go n after = (if quotInt n 10 == 0 then id else go (quotInt n 10)) (unsafeChr (48 + abs (remInt n 10)) : after)
