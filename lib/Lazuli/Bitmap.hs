{-# LANGUAGE BangPatterns #-}

-- | Sets of the numbers from 0 to 255, as four words. Everything is inlined, so a Bitmap lives in registers.
-- A function that takes a key uses only its low eight bits.
module Lazuli.Bitmap where

import Lazuli.Num (signMask)
import Lazuli.Prim

data Bitmap = Bitmap !Int !Int !Int !Int

zipWords :: (Int -> Int -> Int) -> Bitmap -> Bitmap -> Bitmap
{-# INLINE zipWords #-}
zipWords op (Bitmap a b c d) (Bitmap a' b' c' d') = Bitmap (op a a') (op b b') (op c c') (op d d')

andNot :: Int -> Int -> Int
{-# INLINE andNot #-}
andNot a b = andInt a (xorInt b (-1))

isBlank :: Bitmap -> Bool
{-# INLINE isBlank #-}
isBlank (Bitmap a b c d) = orInt (orInt a b) (orInt c d) == 0

countBits :: Bitmap -> Int
{-# INLINE countBits #-}
countBits (Bitmap a b c d) = (countOnes a + countOnes b) + (countOnes c + countOnes d)

-- | All ones if a key is in an odd word, or in the upper two. Masks choose a word where a branch would be mispredicted.
inOddWord, inUpperWords :: Int -> Int
{-# INLINE inOddWord #-}
{-# INLINE inUpperWords #-}
inOddWord key = signMask (shiftLeft key 57)
inUpperWords key = signMask (shiftLeft key 56)

hasBit :: Int -> Bitmap -> Bool
{-# INLINE hasBit #-}
hasBit key (Bitmap a b c d) = andInt (shiftRight word (andInt key 63)) 1 /= 0
  where
    word = choose (inUpperWords key) (choose (inOddWord key) a b) (choose (inOddWord key) c d)
    choose mask clear set = xorInt clear (andInt mask (xorInt clear set))

onlyBit :: Int -> Bitmap
{-# INLINE onlyBit #-}
onlyBit key = Bitmap (andNot lower odds) (andInt lower odds) (andNot upper odds) (andInt upper odds)
  where
    !odds = inOddWord key
    !bit = shiftLeft 1 (andInt key 63)
    !upper = andInt bit (inUpperWords key)
    !lower = xorInt bit upper

-- | The numbers below a key's.
bitsBelow :: Int -> Bitmap
{-# INLINE bitsBelow #-}
bitsBelow key = case andInt (shiftRight key 6) 3 of
  0 -> Bitmap partial 0 0 0
  1 -> Bitmap (-1) partial 0 0
  2 -> Bitmap (-1) (-1) partial 0
  _ -> Bitmap (-1) (-1) (-1) partial
  where
    !partial = shiftLeft 1 (andInt key 63) - 1

-- | Of a bitmap that is not blank.
lowestBit, highestBit :: Bitmap -> Int
{-# INLINE lowestBit #-}
{-# INLINE highestBit #-}
lowestBit (Bitmap a b c d)
  | a /= 0 = trailingZeros a
  | b /= 0 = 64 + trailingZeros b
  | c /= 0 = 128 + trailingZeros c
  | otherwise = 192 + trailingZeros d
highestBit (Bitmap a b c d)
  | d /= 0 = 255 - leadingZeros d
  | c /= 0 = 191 - leadingZeros c
  | b /= 0 = 127 - leadingZeros b
  | otherwise = 63 - leadingZeros a
