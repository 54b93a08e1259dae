{-# LANGUAGE BangPatterns #-}

-- | A few distinct Ints, ascending, as plain words. There are so few that a scan is quicker than bisection: its loads
-- do not wait for each other, and it is mispredicted once.
module Lazuli.Sorted where

import Lazuli.Num (signMask)
import Lazuli.Prim

type Sorted = Bytes

keyCount :: Sorted -> Int
{-# INLINE keyCount #-}
keyCount keys = shiftRightUnsigned (bytesLength keys) 3

-- | The position of the first key that is not below this one.
rankOf :: Int -> Sorted -> Int
{-# INLINE rankOf #-}
rankOf !key !keys = go 0
  where
    go !at = if ltUnsigned at (keyCount keys) && index64 keys at < key then go (at + 1) else at

isAt :: Int -> Int -> Sorted -> Bool
{-# INLINE isAt #-}
isAt at key keys = ltUnsigned at (keyCount keys) && index64 keys at == key

hasKey :: Int -> Sorted -> Bool
{-# INLINE hasKey #-}
hasKey key keys = isAt (rankOf key keys) key keys

-- | One loop that skips the new key's place, since two that ended there would both be mispredicted.
insertAt :: Int -> Int -> Sorted -> Sorted
insertAt !at !key !keys = let !blank = newBytes (bytesLength keys + 8) in go 0 $! write64 blank at key
  where
    go !from !new
      | ltUnsigned from (keyCount keys) =
          go (from + 1) $! write64 new (from - signMask (at - 1 - from)) (index64 keys from)
      | otherwise = new

slice :: Int -> Int -> Sorted -> Sorted
slice !from !to !keys
  | to - from == keyCount keys = keys
  | otherwise = let !blank = newBytes (8 * (to - from)) in moveBytes blank 0 keys (8 * from) (8 * (to - from))

-- | A bit for each position.
everyPosition :: Sorted -> Int
{-# INLINE everyPosition #-}
everyPosition keys = shiftLeft 1 (keyCount keys) - 1

atPositions :: Int -> Sorted -> Sorted
atPositions !positions !keys = let !blank = newBytes (8 * countOnes positions) in go positions 0 blank
  where
    go !rest !to !new
      | rest == 0 = new
      | otherwise = go (andInt rest (rest - 1)) (to + 1) $! write64 new to (index64 keys (trailingZeros rest))

-- | Gives the keys of both, and their number. Spare words may follow them.
merging :: Sorted -> Sorted -> (Int -> Sorted -> r) -> r
{-# INLINE merging #-}
merging !xs !ys done = let !blank = newBytes (bytesLength xs + bytesLength ys) in go 0 0 0 blank
  where
    go !i !j !to !new
      | not (ltUnsigned i (keyCount xs)) = finish ys j to new
      | not (ltUnsigned j (keyCount ys)) = finish xs i to new
      | otherwise =
          let !x = index64 xs i
              !y = index64 ys j
           in go (i + fromEnum (x <= y)) (j + fromEnum (y <= x)) (to + 1) $! write64 new to (min x y)
    finish !rest !at !to !new
      | ltUnsigned at (keyCount rest) = finish rest (at + 1) (to + 1) $! write64 new to (index64 rest at)
      | otherwise = done to new

compareKeys :: Sorted -> Sorted -> Ordering
compareKeys !xs !ys = go 0
  where
    go !at
      | not (ltUnsigned at (keyCount xs) && ltUnsigned at (keyCount ys)) = compare (keyCount xs) (keyCount ys)
      | index64 xs at == index64 ys at = go (at + 1)
      | otherwise = compare (index64 xs at) (index64 ys at)
