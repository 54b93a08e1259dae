{-# OPTIONS_GHC -fno-cse -fno-full-laziness #-}

-- | The plain definition of Lazuli's memo tables, for GHC. docs/memo.md has their meaning.
module Control.Parallel.Memo (Key, memo, memoFix) where

import Control.Exception (evaluate)
import Data.IORef
import qualified Data.Map as Map
import Lazuli.Key
import System.IO.Unsafe (unsafePerformIO)

memo :: (Key k, Key v) => (k -> v) -> k -> v
{-# NOINLINE memo #-}
memo f = unsafePerformIO $ do
  table <- newIORef Map.empty
  pure $ \key -> unsafePerformIO $ do
    form <- evaluate (flat key)
    let new = rebuilt (f $! rebuilt key)
    atomicModifyIORef table $ \entries -> case Map.lookup form entries of
      Just value -> (entries, value)
      Nothing -> (Map.insert form new entries, new)

memoFix :: (Key k, Key v) => ((k -> v) -> k -> v) -> k -> v
{-# NOINLINE memoFix #-}
memoFix f = let self = memo (f self) in self
