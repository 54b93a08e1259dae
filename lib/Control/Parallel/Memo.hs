{-# LANGUAGE AllowAmbiguousTypes #-}
{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Functions that remember their results, in a table that every thread and node shares.
--
-- docs/memo.md has their meaning, and src/memo/service.h the primitives.
module Control.Parallel.Memo (Key, memo, memoFix) where

import Lazuli.Key
import Lazuli.Prim

-- | 'Absent' is a ticket.
data Lookup flat = Found flat | Absent Bytes !Int !Int !Int

foreign import prim "MemoOpen" memoOpen :: a -> Bytes
foreign import prim "MemoFind" memoFind :: Bytes -> key -> Lookup flat
foreign import prim "MemoBegin" memoBegin :: Lookup flat -> flat -> Box flat
foreign import prim "MemoStore" memoStore :: Lookup flat -> flat -> Int

-- | Means @f@, but evaluates the whole key first and the whole result, and seldom calls @f@ twice with one key.
-- Each evaluation of @memo f@ makes one table, which goes when that function does.
memo :: forall k v. (Key k, Key v) => (k -> v) -> k -> v
{-# INLINE memo #-}
memo f = let !table = newTable @k @v f in \key -> recall table f key

-- | Means @fix f@, with one table for the calls from outside and those that @f@ makes.
memoFix :: forall k v. (Key k, Key v) => ((k -> v) -> k -> v) -> k -> v
{-# INLINE memoFix #-}
memoFix f = let !table = newTable @k @v f in let self key = recall table step key; step = f self in self

-- | It mentions both instances, so that no pass can share the table of a polymorphic function between its types.
newTable :: forall k v a. (Key k, Key v) => a -> Bytes
{-# NOINLINE newTable #-}
newTable f = memoOpen (f, flat @k, flat @v)

recall :: forall k v. (Key k, Key v) => Bytes -> (k -> v) -> k -> v
{-# INLINE recall #-}
recall table f key = case form key of
  OneWord -> let !word = toWord key in valueOf table word (\() -> f $! fromWord word)
  _ -> let !bytes = flat key in valueOf table bytes (\() -> f $! getWhole bytes 1)

valueOf :: forall key v. Key v => Bytes -> key -> (() -> v) -> v
{-# INLINE valueOf #-}
valueOf table key make = case form (undefined :: v) of
  OneWord -> fromWord $! raiseSign (entry (memoFind table key) (\() -> lowerSign (toWord (make ()))))
  _ -> let !bytes = entry (memoFind table key) (\() -> flat (make ())) in getWhole bytes 1

entry :: Lookup flat -> (() -> flat) -> flat
{-# INLINE entry #-}
entry (Found value) _ = value
entry ticket make = evaluated ticket (make ())

evaluated :: Lookup flat -> flat -> flat
{-# NOINLINE evaluated #-}
evaluated ticket thunk = case memoBegin ticket thunk of
  Box first -> let !value = first; !_ = memoStore ticket value in value

-- | A table keeps only the low bytes of a word that are in use.
lowerSign, raiseSign :: Int -> Int
lowerSign word = xorInt (shiftLeft word 1) (shiftRight word 63)
raiseSign word = xorInt (shiftRightUnsigned word 1) (negate (andInt word 1))
