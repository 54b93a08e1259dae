-- | Only the names, for a package's stray instances. A program that uses one is refused.
module System.IO.Unsafe (unsafePerformIO, unsafeDupablePerformIO, unsafeInterleaveIO) where

foreign import prim "LeftOut unsafePerformIO and other unsafe operations; use `runST` or `Debug.Trace`"
  unsafePerformIO :: IO a -> a

foreign import prim "LeftOut unsafePerformIO and other unsafe operations; use `runST` or `Debug.Trace`"
  unsafeDupablePerformIO :: IO a -> a

foreign import prim "LeftOut unsafePerformIO and other unsafe operations; use `runST` or `Debug.Trace`"
  unsafeInterleaveIO :: IO a -> IO a
