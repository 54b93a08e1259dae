{-# LANGUAGE BangPatterns #-}

-- | Mutable references in IO.
module Data.IORef
  ( IORef, newIORef, readIORef, writeIORef, modifyIORef, modifyIORef'
  , atomicModifyIORef, atomicModifyIORef', atomicWriteIORef
  ) where

import Control.DeepSeq (NFData)
import Data.STRef
import Lazuli.ST (RealWorld, stToIO)

newtype IORef a = IORef (STRef RealWorld a) deriving newtype (Eq, NFData)

newIORef :: a -> IO (IORef a)
{-# INLINE newIORef #-}
newIORef x = stToIO (fmap IORef (newSTRef x))

readIORef :: IORef a -> IO a
{-# INLINE readIORef #-}
readIORef (IORef ref) = stToIO (readSTRef ref)

writeIORef, atomicWriteIORef :: IORef a -> a -> IO ()
{-# INLINE writeIORef #-}
writeIORef (IORef ref) x = stToIO (writeSTRef ref x)
atomicWriteIORef = writeIORef

modifyIORef, modifyIORef' :: IORef a -> (a -> a) -> IO ()
{-# INLINE modifyIORef #-}
{-# INLINE modifyIORef' #-}
modifyIORef (IORef ref) f = stToIO (modifySTRef ref f)
modifyIORef' (IORef ref) f = stToIO (modifySTRef' ref f)

atomicModifyIORef, atomicModifyIORef' :: IORef a -> (a -> (a, b)) -> IO b
{-# INLINE atomicModifyIORef #-}
{-# INLINE atomicModifyIORef' #-}
atomicModifyIORef ref f = readIORef ref >>= \old -> case f old of (new, result) -> writeIORef ref new >> pure result
atomicModifyIORef' ref f = atomicModifyIORef ref (\old -> case f old of (!new, !result) -> (new, result))
