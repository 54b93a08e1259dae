{-# LANGUAGE BangPatterns #-}

-- | Operations on the bits of integers.
module Data.Bits (Bits (..), FiniteBits (..), bitDefault, testBitDefault, popCountDefault, toIntegralSized) where

import Lazuli.Num (smallOrBig)
import Lazuli.Prim

infixl 8 `shift`, `rotate`, `shiftL`, `shiftR`, `rotateL`, `rotateR`
infixl 7 .&.
infixl 6 `xor`
infixl 5 .|.

class Eq a => Bits a where
  (.&.), (.|.), xor :: a -> a -> a
  complement :: a -> a
  shift, shiftL, shiftR, unsafeShiftL, unsafeShiftR :: a -> Int -> a
  rotate, rotateL, rotateR :: a -> Int -> a
  zeroBits :: a
  bit :: Int -> a
  setBit, clearBit, complementBit :: a -> Int -> a
  testBit :: a -> Int -> Bool
  bitSizeMaybe :: a -> Maybe Int
  bitSize, popCount :: a -> Int
  isSigned :: a -> Bool

  shift x n
    | n < 0 = shiftR x (negate n)
    | n > 0 = shiftL x n
    | otherwise = x
  shiftL x n = shift x n
  shiftR x n = shift x (negate n)
  unsafeShiftL x n = shiftL x n
  unsafeShiftR x n = shiftR x n
  rotate x n
    | n < 0 = rotateR x (negate n)
    | n > 0 = rotateL x n
    | otherwise = x
  rotateL x n = rotate x n
  rotateR x n = rotate x (negate n)
  zeroBits = clearBit (bit 0) 0
  setBit x n = x .|. bit n
  clearBit x n = x .&. complement (bit n)
  complementBit x n = x `xor` bit n
  bitSize x = maybe (error "Data.Bits.bitSize: the type has no fixed size") id (bitSizeMaybe x)

class Bits a => FiniteBits a where
  finiteBitSize, countLeadingZeros, countTrailingZeros :: a -> Int

  countLeadingZeros x = length (takeWhile (not . testBit x) (reverse [0 .. finiteBitSize x - 1]))
  countTrailingZeros x = length (takeWhile (not . testBit x) [0 .. finiteBitSize x - 1])

bitDefault :: (Bits a, Num a) => Int -> a
bitDefault n = shiftL 1 n

testBitDefault :: (Bits a, Num a) => a -> Int -> Bool
testBitDefault x n = x .&. bit n /= 0

popCountDefault :: (Bits a, Num a) => a -> Int
popCountDefault x = length (takeWhile (/= 0) (iterate (\rest -> rest .&. (rest - 1)) x))

toIntegralSized :: (Integral a, Integral b, Bits a, Bits b) => a -> Maybe b
toIntegralSized x = if alwaysFits || fits then Just y else Nothing
  where
    y = fromIntegral x
    fits = (isSigned y || x >= 0) && toInteger y == toInteger x
    alwaysFits = (isSigned y || not (isSigned x)) && case (bitSizeMaybe x, bitSizeMaybe y) of
      (Just from, Just to) -> from < to || from == to && isSigned x == isSigned y
      (_, to) -> to == Nothing

negativeShift :: a
{-# NOINLINE negativeShift #-}
negativeShift = error "arithmetic overflow: negative shift or bit number"

-- | Chooses between the results for a count below 64 and for a larger one.
byCount :: Int -> a -> a -> a
{-# INLINE byCount #-}
byCount n inside beyond
  | ltUnsigned n 64 = inside
  | n < 0 = negativeShift
  | otherwise = beyond

shiftUp, shiftDown, shiftDownUnsigned, rotateWord :: Int -> Int -> Int
{-# INLINE shiftUp #-}
{-# INLINE shiftDown #-}
{-# INLINE shiftDownUnsigned #-}
shiftUp !x n = byCount n (shiftLeft x n) 0
shiftDown !x n = byCount n (shiftRight x n) (shiftRight x 63)
shiftDownUnsigned !x n = byCount n (shiftRightUnsigned x n) 0
rotateWord x n = shiftLeft x (n .&. 63) .|. shiftRightUnsigned x (negate n .&. 63)

-- | For a type of fixed size. The least count has no negation, and GHC's machine code then leaves the value alone.
shiftFixed :: Bits a => a -> Int -> a
{-# INLINE shiftFixed #-}
shiftFixed x n
  | n >= 0 = shiftL x n
  | n == minBound = x
  | otherwise = shiftR x (negate n)

testWord :: Int -> Int -> Bool
{-# INLINE testWord #-}
testWord !x n = byCount n (shiftRight x n .&. 1 /= 0) False

instance Bits Int where
  (.&.) = andInt
  (.|.) = orInt
  xor = xorInt
  complement x = x `xor` (-1)
  shift = shiftFixed
  shiftL = shiftUp
  shiftR = shiftDown
  unsafeShiftL x n = shiftLeft x (n .&. 63)
  unsafeShiftR x n = shiftRight x (n .&. 63)
  rotate = rotateWord
  zeroBits = 0
  bit n = shiftL 1 n
  testBit = testWord
  bitSizeMaybe _ = Just 64
  isSigned _ = True
  popCount = countOnes

instance FiniteBits Int where
  finiteBitSize _ = 64
  countLeadingZeros = leadingZeros
  countTrailingZeros = trailingZeros

instance Bits Word where
  (.&.) = coerce andInt
  (.|.) = coerce orInt
  xor = coerce xorInt
  complement x = x `xor` (-1)
  shift = shiftFixed
  shiftL = coerce shiftUp
  shiftR = coerce shiftDownUnsigned
  unsafeShiftL x n = coerce shiftLeft x (n .&. 63)
  unsafeShiftR x n = coerce shiftRightUnsigned x (n .&. 63)
  rotate = coerce rotateWord
  zeroBits = 0
  bit n = shiftL 1 n
  testBit = coerce testWord
  bitSizeMaybe _ = Just 64
  isSigned _ = False
  popCount = coerce countOnes

instance FiniteBits Word where
  finiteBitSize _ = 64
  countLeadingZeros = coerce leadingZeros
  countTrailingZeros = coerce trailingZeros

instance Bits Word64 where
  (.&.) = coerce andInt
  (.|.) = coerce orInt
  xor = coerce xorInt
  complement x = x `xor` (-1)
  shift = shiftFixed
  shiftL = coerce shiftUp
  shiftR = coerce shiftDownUnsigned
  unsafeShiftL x n = coerce shiftLeft x (n .&. 63)
  unsafeShiftR x n = coerce shiftRightUnsigned x (n .&. 63)
  rotate = coerce rotateWord
  zeroBits = 0
  bit n = shiftL 1 n
  testBit = coerce testWord
  bitSizeMaybe _ = Just 64
  isSigned _ = False
  popCount = coerce countOnes

instance FiniteBits Word64 where
  finiteBitSize _ = 64
  countLeadingZeros = coerce leadingZeros
  countTrailingZeros = coerce trailingZeros

instance Bits Integer where
  Small 0 .&. _ = 0
  a .&. b = smallOrBig (\_ _ -> False) andInt integerAnd a b
  Small (-1) .|. _ = -1
  a .|. b = smallOrBig (\_ _ -> False) orInt integerOr a b
  xor a b = smallOrBig (\_ _ -> False) xorInt integerXor a b
  complement x = -1 - x
  shift x n
    | n >= 0 = shiftL x n
    | n /= minBound = shiftR x (negate n)
    | Small _ <- x = x -- As for an Int.
    | otherwise = shiftR x maxBound
  shiftL (Small x) n | ltUnsigned n 64 && shiftRight (shiftLeft x n) n == x = Small (shiftLeft x n)
  shiftL x n = if n < 0 then negativeShift else integerShift x n
  shiftR (Small x) n = Small (shiftDown x n)
  shiftR x n = if n < 0 then negativeShift else integerShift x (negate n)
  rotate x n = shift x n
  zeroBits = 0
  bit n = shiftL 1 n
  clearBit (Small 0) _ = 0
  clearBit x n = if testBit x n then complementBit x n else x
  -- A Big holds its signed count of limbs in 8 bytes, and then its magnitude, both little-endian.
  testBit (Big bytes) n
    | n >= 0 && indexByte bytes 7 == 0 =
        let at = 8 + shiftRight n 3 in at < bytesLength bytes && odd (shiftRight (indexByte bytes at) (andInt n 7))
  testBit x n = if n < 0 then x < 0 else odd (fromInteger (shiftR x n) :: Int)
  bitSizeMaybe _ = Nothing
  isSigned _ = True
  popCount (Small x) | x >= 0 = countOnes x
  popCount x = integerPopCount x

instance Bits Bool where
  (.&.) = (&&)
  (.|.) = (||)
  xor = (/=)
  complement = not
  shift x n = n == 0 && x
  rotate x _ = x
  bit n = n == 0
  testBit x n = n == 0 && x
  bitSizeMaybe _ = Just 1
  isSigned _ = False
  popCount = fromEnum

instance FiniteBits Bool where
  finiteBitSize _ = 1
