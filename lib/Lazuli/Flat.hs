{-# LANGUAGE BangPatterns #-}

-- | Writing and reading strings of bits, which fill 64-bit words from the low end.
--
-- A draft is bytes under construction, so it is threaded through its writes, is always a function's last argument,
-- and is never put in a constructor or a thunk. Its first word is the position of the next bit. What is read from a
-- draft must be used by the next write, which keeps the two in order.
module Lazuli.Flat
  ( Draft, Got (..), newDraft, reserve, position, seek, wordsUpTo
  , putBits, putWord, putInt, getBits, getWord, getInt, lowBits, mix, unmix, hashOfRest
  ) where

import Lazuli.Prim

type Draft = Bytes

-- | The position after a value, and the value.
data Got a = Got !Int !a

-- | With room for so many words, at least two of them after the word where writing starts.
newDraft :: Int -> Int -> Draft
{-# INLINE newDraft #-}
newDraft start capacity = let !empty = newBytes (8 * capacity) in write64 empty 0 (64 * start)

position :: Draft -> Int
{-# INLINE position #-}
position draft = index64 draft 0

wordsUpTo :: Int -> Int
{-# INLINE wordsUpTo #-}
wordsUpTo bits = shiftRight (bits + 63) 6

-- | Makes sure that the draft has a word of this number.
reserve :: Int -> Draft -> Draft
{-# INLINE reserve #-}
reserve at !draft = if at < shiftRight (bytesLength draft) 3 then draft else grow at draft

grow :: Int -> Draft -> Draft
{-# NOINLINE grow #-}
grow !at !old = let !new = newBytes (16 * at) in copy 0 new
  where
    copy !i !new
      | 8 * i == bytesLength old = new
      | otherwise = let !written = write64 new i (index64 old i) in copy (i + 1) written

-- | Goes on at the start of a word.
seek :: Int -> Draft -> Draft
{-# INLINE seek #-}
seek at !draft = let !roomy = reserve at draft; !cleared = write64 roomy at 0 in write64 cleared 0 (64 * at)

-- | A number that fits in so many bits, which are at most 64.
putBits :: Int -> Int -> Draft -> Draft
{-# INLINE putBits #-}
putBits count !bits !draft =
  let !from = position draft
      !at = shiftRight from 6
      !offset = andInt from 63
      !roomy = reserve (at + 1) draft
      !low = write64 roomy at (orInt (index64 roomy at) (shiftLeft bits offset))
      !high = write64 low (at + 1) (shiftRightUnsigned (shiftRightUnsigned bits 1) (63 - offset))
   in write64 high 0 (from + count)

putWord :: Int -> Draft -> Draft
{-# INLINE putWord #-}
putWord bits draft = putBits 64 bits draft

-- | From 0 to 15, a 0 and four bits. Otherwise a 1, three bits for the number of bytes less one, and those bytes,
-- with the sign in the lowest bit.
putInt :: Int -> Draft -> Draft
{-# INLINE putInt #-}
putInt n !draft = if ltUnsigned n 16 then putBits 5 (2 * n) draft else putLongInt n draft

putLongInt :: Int -> Draft -> Draft
{-# NOINLINE putLongInt #-}
putLongInt !n !draft =
  let !folded = xorInt (shiftLeft n 1) (shiftRight n 63)
      !more = shiftRight (63 - leadingZeros folded) 3
      !begun = putBits 4 (2 * more + 1) draft
   in putBits (8 * more + 8) folded begun

-- | The 64 bits from a position on. The bytes must have a word to spare after the last bit that matters.
getWord :: Bytes -> Int -> Int
{-# INLINE getWord #-}
getWord bytes from =
  let !at = shiftRight from 6
      !offset = andInt from 63
      !high = shiftLeft (shiftLeft (index64 bytes (at + 1)) 1) (63 - offset)
   in orInt (shiftRightUnsigned (index64 bytes at) offset) high

-- | From 1 to 64 of them.
getBits :: Int -> Bytes -> Int -> Int
{-# INLINE getBits #-}
getBits count bytes from = lowBits count (getWord bytes from)

lowBits :: Int -> Int -> Int
{-# INLINE lowBits #-}
lowBits count bits = andInt bits (shiftRightUnsigned (-1) (64 - count))

getInt :: Bytes -> Int -> Got Int
{-# INLINE getInt #-}
getInt bytes from = case getBits 5 bytes from of
  code
    | even code -> Got (from + 5) (shiftRight code 1)
    | otherwise ->
        let !count = 4 * andInt code 14 + 8
            !folded = getBits count bytes (from + 4)
         in Got (from + 4 + count) (xorInt (shiftRightUnsigned folded 1) (negate (andInt folded 1)))

-- Note [The hash]
-- A key's hash is @mix (first `xor` hashOfRest rest)@, of the words of its flat form. 'mix' has an inverse, so a table
-- stores the hash in place of the first word. The order of 'toList' follows from it, so it must never change.

mix, unmix :: Int -> Int
{-# INLINE mix #-}
mix x = fold (fold (fold x * 0x2545f4914f6cdd1d) * 0x1e3779b97f4a7c15)
{-# INLINE unmix #-}
unmix x = fold (fold (fold x * 0x71de83e19937733d) * 0x59071d96d81ecd35)

fold :: Int -> Int
{-# INLINE fold #-}
fold x = xorInt x (shiftRightUnsigned x 32)

-- | Of the words from one up to another.
hashOfRest :: Bytes -> Int -> Int -> Int
{-# INLINE hashOfRest #-}
hashOfRest bytes from to = go from 0
  where
    go !at !hash = if at == to then hash else go (at + 1) (mix (hash + index64 bytes at + 1))
