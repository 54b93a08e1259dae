-- | The standard handles, and those of files that are written.
module Lazuli.Handle (Handle (..), reading, writing) where

import Data.IORef
import Lazuli.Files (File (..), within)

-- | A file has its own binary mode.
data Handle = Stdin | Stdout | Stderr | Written {-# UNPACK #-} !File !(IORef Bool)

instance Eq Handle where
  Stdin == Stdin = True
  Stdout == Stdout = True
  Stderr == Stderr = True
  Written (File a _) _ == Written (File b _) _ = a == b
  _ == _ = False

instance Show Handle where
  show Stdin = "{handle: <stdin>}"
  show Stdout = "{handle: <stdout>}"
  show Stderr = "{handle: <stderr>}"
  show (Written (File _ path) _) = "{handle: " ++ path ++ "}"

reading :: IO a -> Handle -> IO a
{-# INLINE reading #-}
reading action Stdin = action
reading _ handle = fail (show handle ++ " is not open for reading")

-- | Chooses between the actions for the output and for the log.
writing :: IO () -> IO () -> Handle -> IO ()
{-# INLINE writing #-}
writing toOutput _ Stdout = toOutput
writing toOutput _ (Written file mode) = readIORef mode >>= \binary -> within file binary toOutput
writing _ toLog Stderr = toLog
writing _ _ Stdin = fail "<stdin> is not open for writing"
