{-# LANGUAGE NoImplicitPrelude #-}

-- | The class Num and its primitive instances.
module Lazuli.Num where

import Lazuli.Base
import Lazuli.Prim

infixl 7 *
infixl 6 +, -

-- | The last three methods are hidden from programs.
class Num a where
  (+), (-), (*) :: a -> a -> a
  negate, abs, signum :: a -> a
  fromInteger :: Integer -> a

  -- | 'fromInteger' without the detour through Integer.
  fromInt :: Int -> a
  fromWord :: Word -> a

  -- | 'seq' if arithmetic is known to be strict, so that a running total may be evaluated early.
  settle :: a -> b -> b

  a - b = a + negate b
  negate a = fromInteger 0 - a
  fromInt n = fromInteger (Small n)
  fromWord w = fromInteger (wordToInteger w)
  settle _ b = b

subtract :: Num a => a -> a -> a
subtract a b = b - a

minInt, maxInt :: Int
{-# INLINE minInt #-}
{-# INLINE maxInt #-}
minInt = shiftLeft 1 63
maxInt = 0x7fffffffffffffff

-- | All ones for a negative number, and otherwise zero.
signMask :: Int -> Int
{-# INLINE signMask #-}
signMask n = shiftRight n 63

lowBits :: Integer -> Int
{-# INLINE lowBits #-}
lowBits (Small n) = n
lowBits n = integerToWord n

wordToInteger :: Word -> Integer
wordToInteger w
  | leInt 0 n = Small n
  | otherwise = integerAdd (Small n) (integerShift (Small 1) 64)
  where
    n = coerce w :: Int

instance Num Int where
  (+) = addInt
  (-) = subInt
  (*) = mulInt
  negate n = subInt 0 n
  abs n = subInt (xorInt n (signMask n)) (signMask n)
  signum n = orInt (signMask n) (shiftRightUnsigned (subInt 0 n) 63)
  fromInteger = lowBits
  fromInt n = n
  fromWord = coerce
  settle = seq

signumUnsigned :: Int -> Int
signumUnsigned n = if eqInt n 0 then 0 else 1

instance Num Word where
  (+) = coerce addInt
  (-) = coerce subInt
  (*) = coerce mulInt
  negate w = coerce (subInt 0 (coerce w))
  abs w = w
  signum = coerce signumUnsigned
  fromInteger = coerce lowBits
  fromInt = coerce
  fromWord w = w
  settle = seq

instance Num Word64 where
  (+) = coerce addInt
  (-) = coerce subInt
  (*) = coerce mulInt
  negate w = coerce (subInt 0 (coerce w))
  abs w = w
  signum = coerce signumUnsigned
  fromInteger = coerce lowBits
  fromInt = coerce
  fromWord = coerce
  settle = seq

-- | Uses the machine operation unless an operand is big or the test finds the operands unfit for it.
smallOrBig ::
  (Int -> Int -> Bool) -> (Int -> Int -> Int) -> (Integer -> Integer -> Integer) -> Integer -> Integer -> Integer
{-# INLINE smallOrBig #-}
smallOrBig unfit small big a b = case a of
  Small x | Small y <- b, False <- unfit x y -> Small (small x y)
  _ -> big a b

-- | A number with the same sign.
integerSign :: Integer -> Int
{-# INLINE integerSign #-}
integerSign (Small n) = n
integerSign n = integerCompare n (Small 0)

instance Num Integer where
  {-# INLINE (+) #-}
  {-# INLINE (-) #-}
  {-# INLINE (*) #-}
  a + b = smallOrBig addOverflows addInt integerAdd a b
  a - b = smallOrBig subOverflows subInt integerSub a b
  a * b = smallOrBig mulOverflows mulInt integerMul a b
  negate n = Small 0 - n
  abs n = if ltInt (integerSign n) 0 then negate n else n
  signum n = Small (signum (integerSign n))
  fromInteger n = n
  fromInt n = Small n
  fromWord = wordToInteger
  settle = seq

integerToDouble :: Integer -> Double
{-# INLINE integerToDouble #-}
integerToDouble (Small n) = intToDouble n
integerToDouble n = encodeAsGhc n 0

-- | m * 2^e. GHC 9.0 rounds a number that fits in an Int, but drops the excess bits of a larger one.
encodeAsGhc :: Integer -> Int -> Double
encodeAsGhc (Small n) e
  -- A subnormal result is rounded twice: to 53 bits, and then to those that it has.
  | ltInt (-1200) e, ltInt e (-1022) = encodeDouble (Small n) (e + 1022) * encodeDouble (Small 1) (-1022)
  | otherwise = encodeDouble (Small n) e
encodeAsGhc m e = encodeDouble (integerShift (integerQuot m (integerShift (Small 1) excess)) excess) (top - bits)
  where
    bits = integerLog2 m + 1
    excess = bits - 53
    -- For such a number, GHC keeps only 32 bits of the result's exponent.
    top = shiftRight (shiftLeft (bits + e) 32) 32

-- | Halves a word of 2^63 or more, keeping its last bit so that rounding is unchanged, and doubles the result.
convertUnsigned :: Num a => Word -> a
{-# INLINE convertUnsigned #-}
convertUnsigned w
  | leInt 0 n = fromInt n
  | otherwise = let half = fromInt (orInt (shiftRightUnsigned n 1) (andInt n 1)) in half + half
  where
    n = coerce w :: Int

instance Num Double where
  (+) = addDouble
  (-) = subDouble
  (*) = mulDouble
  negate = negateDouble
  abs = absDouble
  signum x
    | ltDouble (intToDouble 0) x = intToDouble 1
    | ltDouble x (intToDouble 0) = negateDouble (intToDouble 1)
    | otherwise = x
  fromInteger = integerToDouble
  fromInt = intToDouble
  fromWord w = convertUnsigned w
  settle = seq

instance Num Float where
  (+) = addFloat
  (-) = subFloat
  (*) = mulFloat
  negate x = bitsToFloat (xorInt (floatToBits x) 0x80000000)
  abs x = bitsToFloat (andInt (floatToBits x) 0x7fffffff)
  signum x = narrow (signum (widen x))
  fromInteger n = narrow (integerToDouble n)
  fromInt = intToFloat
  fromWord w = convertUnsigned w
  settle = seq
