{-# LANGUAGE AllowAmbiguousTypes #-}
{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Integers of fewer than 64 bits. Each is held as the Int of equal value.
module Lazuli.Narrow (Int8, Int16, Int32, Int64, Word8, Word16, Word32) where

import Control.DeepSeq (NFData)
import Data.Bits
import Lazuli.Base (Located (..))
import Lazuli.Enum
import Lazuli.Ix
import Lazuli.Num
import Lazuli.Prim
import Lazuli.Real
import Lazuli.Storage (Unboxed (..))

newtype Narrow w = Narrow Int deriving newtype (Eq, Ord, Show, Ix, NFData)

class Width w where
  width :: Int
  signed :: Bool

newtype Int8 = Int8 (Narrow Int8)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Int8 where
  width = 8
  signed = True

newtype Int16 = Int16 (Narrow Int16)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Int16 where
  width = 16
  signed = True

newtype Int32 = Int32 (Narrow Int32)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Int32 where
  width = 32
  signed = True

newtype Word8 = Word8 (Narrow Word8)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Word8 where
  width = 8
  signed = False

newtype Word16 = Word16 (Narrow Word16)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Word16 where
  width = 16
  signed = False

newtype Word32 = Word32 (Narrow Word32)
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

instance Width Word32 where
  width = 32
  signed = False

newtype Int64 = Int64 Int
  deriving newtype (Eq, Ord, Show, Read, Num, Real, Enum, Integral, Bounded, Ix, Bits, FiniteBits, NFData, Unboxed)

-- | Keeps the low bits.
wrap :: forall w. Width w => Int -> Narrow w
{-# INLINE wrap #-}
wrap n
  | signed @w = Narrow (shiftRight (shiftLeft n (64 - width @w)) (64 - width @w))
  | otherwise = Narrow (lowOf @w n)

lowOf :: forall w. Width w => Int -> Int
{-# INLINE lowOf #-}
lowOf n = n .&. (shiftLeft 1 (width @w) - 1)

-- | A quotient can be too large only for the least number over -1.
checked :: forall w. (Located, Width w) => Int -> Narrow w
{-# INLINE checked #-}
checked n = if signed @w && Narrow n > (maxBound :: Narrow w) then overflow site else Narrow n

instance Width w => Read (Narrow w) where
  readsPrec precedence text = [(wrap n, rest) | (n, rest) <- readsPrec precedence text]

instance Width w => Num (Narrow w) where
  Narrow a + Narrow b = wrap (a + b)
  Narrow a - Narrow b = wrap (a - b)
  Narrow a * Narrow b = wrap (a * b)
  negate (Narrow a) = wrap (negate a)
  abs (Narrow a) = wrap (abs a)
  signum (Narrow a) = Narrow (signum a)
  fromInteger n = wrap (fromInteger n)
  fromInt n = wrap n
  fromWord w = wrap (fromWord w)
  settle = seq

instance Width w => Real (Narrow w) where
  toRational (Narrow a) = toRational a

instance Width w => Bounded (Narrow w) where
  minBound = Narrow (if signed @w then shiftLeft (-1) (width @w - 1) else 0)
  maxBound = complement minBound

instance Width w => Enum (Narrow w) where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromTo #-}
  {-# INLINE enumFromThenTo #-}
  succ n = machineSucc n
  pred n = machinePred n
  toEnum n = if wrap @w n == Narrow n then Narrow n else badEnum "toEnum"
  fromEnum (Narrow a) = a
  enumFrom a = boundedFrom a
  enumFromThen a b = boundedFromThen a b
  enumFromTo (Narrow a) (Narrow z) = coerce (enumFromTo a z)
  enumFromThenTo (Narrow a) (Narrow b) (Narrow z) = coerce (enumFromThenTo a b z)

instance Width w => Integral (Narrow w) where
  {-# INLINE quot #-}
  {-# INLINE rem #-}
  {-# INLINE div #-}
  {-# INLINE mod #-}
  quot (Narrow a) (Narrow b) = checked (quot a b)
  rem (Narrow a) (Narrow b) = Narrow (rem a b)
  div (Narrow a) (Narrow b) = checked (div a b)
  mod (Narrow a) (Narrow b) = Narrow (mod a b)
  quotRem a b = withBoundedRemainder quot a b
  divMod a b = withBoundedRemainder div a b
  toInteger (Narrow a) = toInteger a
  toNum (Narrow a) = fromInt a

instance Width w => Bits (Narrow w) where
  {-# INLINE shift #-}
  {-# INLINE shiftL #-}
  {-# INLINE shiftR #-}
  {-# INLINE testBit #-}
  Narrow a .&. Narrow b = Narrow (a .&. b)
  Narrow a .|. Narrow b = Narrow (a .|. b)
  xor (Narrow a) (Narrow b) = Narrow (xor a b)
  complement (Narrow a) = wrap (complement a)
  shift (Narrow a) n = wrap (shift a n)
  shiftL (Narrow a) n = wrap (shiftL a n)
  shiftR (Narrow a) n = Narrow (shiftR a n)
  unsafeShiftL (Narrow a) n = wrap (unsafeShiftL a n)
  unsafeShiftR (Narrow a) n = Narrow (unsafeShiftR a n)
  rotate (Narrow a) n =
    let !by = n .&. (width @w - 1) in wrap (shiftLeft a by .|. shiftRight (lowOf @w a) (width @w - by))
  zeroBits = Narrow 0
  bit n = wrap (bit n)
  testBit (Narrow a) n = testBit (lowOf @w a) n
  bitSizeMaybe _ = Just (width @w)
  isSigned _ = signed @w
  popCount (Narrow a) = popCount (lowOf @w a)

instance Width w => FiniteBits (Narrow w) where
  finiteBitSize _ = width @w
  countLeadingZeros (Narrow a) = leadingZeros (lowOf @w a) - (64 - width @w)
  countTrailingZeros (Narrow a) = trailingZeros (a .|. shiftLeft 1 (width @w))

instance Width w => Unboxed (Narrow w) where
  {-# INLINE peek #-}
  {-# INLINE poke #-}
  bitsOf _ = width @w
  peek bytes at = wrap (case width @w of 8 -> indexByte bytes at; 16 -> index16 bytes at; _ -> index32 bytes at)
  poke bytes at (Narrow a) =
    case width @w of 8 -> writeByte bytes at a; 16 -> write16 bytes at a; _ -> write32 bytes at a
