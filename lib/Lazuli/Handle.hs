-- | The standard handles.
module Lazuli.Handle (Handle (..), reading, writing) where

data Handle = Stdin | Stdout | Stderr
  deriving (Eq)

instance Show Handle where
  show Stdin = "{handle: <stdin>}"
  show Stdout = "{handle: <stdout>}"
  show Stderr = "{handle: <stderr>}"

reading :: IO a -> Handle -> IO a
{-# INLINE reading #-}
reading action Stdin = action
reading _ handle = fail (show handle ++ " is not open for reading")

-- | Chooses between the actions for the output and for the log.
writing :: IO () -> IO () -> Handle -> IO ()
{-# INLINE writing #-}
writing toOutput _ Stdout = toOutput
writing _ toLog Stderr = toLog
writing _ _ Stdin = fail "<stdin> is not open for writing"
