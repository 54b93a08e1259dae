-- | Whole numbers from zero. A result below zero is an error.
module Numeric.Natural (Natural) where

import Control.DeepSeq (NFData (..))
import Data.Bits (Bits (..))
import Data.Ix (Ix (..))

newtype Natural = Natural Integer
  deriving (Eq, Ord)

checked :: Integer -> Natural
checked n = if n < 0 then error "arithmetic underflow" else Natural n

both :: (Integer, Integer) -> (Natural, Natural)
both (a, b) = (Natural a, Natural b)

instance Show Natural where
  showsPrec precedence (Natural n) = showsPrec precedence n

instance Read Natural where
  readsPrec precedence text = [(Natural n, rest) | (n, rest) <- readsPrec precedence text, n >= 0]

instance Num Natural where
  Natural a + Natural b = Natural (a + b)
  Natural a - Natural b = checked (a - b)
  Natural a * Natural b = Natural (if a == 0 then 0 else a * b)
  abs n = n
  signum (Natural n) = Natural (signum n)
  fromInteger = checked

instance Real Natural where
  toRational (Natural n) = toRational n

instance Enum Natural where
  succ n = n + 1
  pred n = n - 1
  toEnum n = checked (toInteger n)
  fromEnum (Natural n) = if n > toInteger (maxBound :: Int) then error "fromEnum: out of Int range" else fromEnum n
  enumFrom (Natural a) = map Natural [a ..]
  enumFromTo (Natural a) (Natural c) = map Natural [a .. c]
  enumFromThen (Natural a) (Natural b) = map Natural (if b >= a then [a, b ..] else [a, b .. 0])
  enumFromThenTo (Natural a) (Natural b) (Natural c) = map Natural [a, b .. c]

instance Integral Natural where
  quot (Natural a) (Natural b) = Natural (quot a b)
  rem (Natural a) (Natural b) = Natural (rem a b)
  quotRem (Natural a) (Natural b) = both (quotRem a b)
  div = quot
  mod = rem
  divMod = quotRem
  toInteger (Natural n) = n

instance Ix Natural where
  range (low, high) = [low .. high]
  index (Natural low, Natural high) (Natural i) = index (low, high) i
  inRange (low, high) i = low <= i && i <= high

instance Bits Natural where
  Natural a .&. Natural b = Natural (a .&. b)
  Natural a .|. Natural b = Natural (a .|. b)
  xor (Natural a) (Natural b) = Natural (xor a b)
  complement _ = error "Bits.complement: Natural complement undefined"
  shift (Natural n) count = Natural (shift n count)
  rotate = shift
  bit i = Natural (bit i)
  testBit (Natural n) = testBit n
  clearBit (Natural n) i = Natural (clearBit n i)
  popCount (Natural n) = popCount n
  bitSizeMaybe _ = Nothing
  isSigned _ = False

instance NFData Natural where
  rnf (Natural n) = rnf n
