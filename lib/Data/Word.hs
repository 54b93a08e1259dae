{-# LANGUAGE BangPatterns #-}

-- | Unsigned integers of fixed sizes.
module Data.Word
  ( Word, Word8, Word16, Word32, Word64
  , byteSwap16, byteSwap32, byteSwap64, bitReverse8, bitReverse16, bitReverse32, bitReverse64
  ) where

import Data.Bits
import Lazuli.Narrow
import Lazuli.Prim (Word64)

-- | Exchanges neighbouring fields of a width, of which the mask selects every other one.
swapFields :: Int -> Word64 -> Word64 -> Word64
{-# INLINE swapFields #-}
swapFields width mask !w = shiftL (w .&. mask) width .|. shiftR w width .&. mask

byteSwap64, bitReverse64 :: Word64 -> Word64
byteSwap64 w = swapFields 8 0x00ff00ff00ff00ff (swapFields 16 0x0000ffff0000ffff (rotate w 32))
bitReverse64 =
  swapFields 1 0x5555555555555555 . swapFields 2 0x3333333333333333 . swapFields 4 0x0f0f0f0f0f0f0f0f . byteSwap64

-- | Applies a reversal of 64 bits to fewer.
narrowed :: (FiniteBits w, Integral w) => (Word64 -> Word64) -> w -> w
{-# INLINE narrowed #-}
narrowed reversal w = fromIntegral (shiftR (reversal (fromIntegral w)) (64 - finiteBitSize w))

byteSwap16, bitReverse16 :: Word16 -> Word16
byteSwap16 = narrowed byteSwap64
bitReverse16 = narrowed bitReverse64

byteSwap32, bitReverse32 :: Word32 -> Word32
byteSwap32 = narrowed byteSwap64
bitReverse32 = narrowed bitReverse64

bitReverse8 :: Word8 -> Word8
bitReverse8 = narrowed bitReverse64
