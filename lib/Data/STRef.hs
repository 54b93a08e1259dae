-- | Mutable references in ST.
module Data.STRef (STRef, newSTRef, readSTRef, writeSTRef, modifySTRef, modifySTRef') where

import Lazuli.Prim (Box (..))
import Lazuli.ST

newSTRef :: a -> ST s (STRef s a)
{-# INLINE newSTRef #-}
newSTRef x = action (\token -> withNewCell x token STRef)

readSTRef :: STRef s a -> ST s a
{-# INLINE readSTRef #-}
readSTRef ref = action (\token -> case ref of STRef _ cell -> case cellRead cell token of Box x -> done token x)

writeSTRef :: STRef s a -> a -> ST s ()
{-# INLINE writeSTRef #-}
writeSTRef ref x =
  action (\token -> case ref of STRef _ cell -> case cellWrite cell x token of Box next -> Step next ())

modifySTRef, modifySTRef' :: STRef s a -> (a -> a) -> ST s ()
{-# INLINE modifySTRef #-}
{-# INLINE modifySTRef' #-}
modifySTRef ref f = readSTRef ref >>= \x -> writeSTRef ref (f x)
modifySTRef' ref f = readSTRef ref >>= \x -> writeSTRef ref $! f x
