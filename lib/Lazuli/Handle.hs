-- | The standard handles, and those of files.
module Lazuli.Handle (Handle (..), reading, writing) where

import Data.IORef
import Lazuli.Files (File (..), within)
import Lazuli.IO
import Lazuli.Prim (fileChunk)

-- | A file has its own binary mode. Only 'Stdin' holds the input's source, so that a program without it needs no input.
data Handle
  = Stdin Source
  | Stdout
  | Stderr
  | Written {-# UNPACK #-} !File !(IORef Bool)
  | Attached FilePath !(IORef Input) !(IORef Bool)

instance Eq Handle where
  Stdin _ == Stdin _ = True
  Stdout == Stdout = True
  Stderr == Stderr = True
  Written (File a _) _ == Written (File b _) _ = a == b
  Attached _ a _ == Attached _ b _ = a == b
  _ == _ = False

instance Show Handle where
  show (Stdin _) = "{handle: <stdin>}"
  show Stdout = "{handle: <stdout>}"
  show Stderr = "{handle: <stderr>}"
  show (Written (File _ path) _) = "{handle: " ++ path ++ "}"
  show (Attached path _ _) = "{handle: " ++ path ++ "}"

reading :: (Source -> IO a) -> Handle -> IO a
{-# INLINE reading #-}
reading from (Stdin source) = from source
reading from (Attached _ place mode) = do
  wasBinary <- isBinary Reading
  readIORef mode >>= setBinary Reading
  input <- readIORef place >>= swapInput
  result <- from fileChunk
  swapInput input >>= writeIORef place
  result <$ setBinary Reading wasBinary
reading _ handle = fail (show handle ++ " is not open for reading")

-- | Chooses between the actions for the output and for the log.
writing :: IO () -> IO () -> Handle -> IO ()
{-# INLINE writing #-}
writing toOutput _ Stdout = toOutput
writing toOutput _ (Written file mode) = readIORef mode >>= \binary -> within file binary toOutput
writing _ toLog Stderr = toLog
writing _ _ (Stdin _) = fail "<stdin> is not open for writing"
writing _ _ (Attached path _ _) = fail (path ++ " is not open for writing")
