{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The classes Bounded and Enum, for all but the fractional types and tuples.
module Lazuli.Enum where

import Lazuli.Base
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text

class Bounded a where
  minBound, maxBound :: a

class Enum a where
  succ, pred :: a -> a
  toEnum :: Int -> a
  fromEnum :: a -> Int
  enumFrom :: a -> [a]
  enumFromThen, enumFromTo :: a -> a -> [a]
  enumFromThenTo :: a -> a -> a -> [a]

  {-# INLINE enumFromTo #-}
  succ a = toEnum (fromEnum a + 1)
  pred a = toEnum (fromEnum a - 1)
  enumFrom a = map toEnum (enumFrom (fromEnum a))
  enumFromThen a b = map toEnum (enumFromThen (fromEnum a) (fromEnum b))
  enumFromTo a z = map toEnum (enumFromTo (fromEnum a) (fromEnum z))
  enumFromThenTo a b z = map toEnum (enumFromThenTo (fromEnum a) (fromEnum b) (fromEnum z))

badEnum :: String -> a
{-# NOINLINE badEnum #-}
badEnum function = error ("Prelude.Enum." ++ function ++ ": bad argument")

boundedFrom :: (Enum a, Bounded a) => a -> [a]
{-# INLINE boundedFrom #-}
boundedFrom a = enumFromTo a maxBound

boundedFromThen :: (Enum a, Bounded a, Ord a) => a -> a -> [a]
{-# INLINE boundedFromThen #-}
boundedFromThen a b = let !z = if b >= a then maxBound else minBound in enumFromThenTo a b z

-- The machine types. No range steps past its limit, so none wraps around.

machineSucc, machinePred :: (Num a, Eq a, Bounded a) => a -> a
{-# INLINE machineSucc #-}
{-# INLINE machinePred #-}
machineSucc n = if n == maxBound then badEnum "succ" else n + 1
machinePred n = if n == minBound then badEnum "pred" else n - 1

machineFromTo :: (Num a, Ord a) => a -> a -> [a]
{-# INLINE machineFromTo #-}
machineFromTo first limit = build $ \cons nil ->
  let go !n = cons n (if n == limit then nil else go (n + 1))
   in if first > limit then nil else go first

machineFromThenTo :: (Coercible a Int, Num a, Ord a) => a -> a -> a -> [a]
{-# INLINE machineFromThenTo #-}
machineFromThenTo first second limit = build $ \cons nil ->
  let !step = second - first
      !rising = second >= first
      !final = if rising then limit - leftOver (limit - first) step else limit + leftOver (first - limit) (negate step)
      go !n = cons n (if n == final && step /= 0 then nil else go (n + step))
   in if (if rising then first > limit else first < limit) then nil else go first

-- | What whole strides leave of a distance. Both are unsigned.
leftOver :: Coercible a Int => a -> a -> a
{-# INLINE leftOver #-}
leftOver distance stride =
  coerce (if leUnsigned (coerce stride) 1 then 0 else remUnsigned (coerce distance) (coerce stride))

-- | Converts between Int and an unsigned type, where both must agree on the value.
sameNatural :: (Coercible a Int, Coercible a b) => String -> a -> b
{-# INLINE sameNatural #-}
sameNatural function n = if ltInt (coerce n) 0 then badEnum function else coerce n

instance Bounded Int where
  minBound = minInt
  maxBound = maxInt

instance Enum Int where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromThen #-}
  {-# INLINE enumFromTo #-}
  {-# INLINE enumFromThenTo #-}
  succ n = machineSucc n
  pred n = machinePred n
  toEnum n = n
  fromEnum n = n
  enumFrom a = machineFromTo a maxInt
  enumFromThen a b = boundedFromThen a b
  enumFromTo a z = machineFromTo a z
  enumFromThenTo a b z = machineFromThenTo a b z

instance Bounded Word where
  minBound = 0
  maxBound = negate 1

instance Enum Word where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromTo #-}
  succ n = machineSucc n
  pred n = machinePred n
  toEnum n = sameNatural "toEnum" n
  fromEnum n = sameNatural "fromEnum" n
  enumFrom a = machineFromTo a maxBound
  enumFromThen a b = boundedFromThen a b
  enumFromTo a z = machineFromTo a z
  enumFromThenTo a b z = machineFromThenTo a b z

instance Bounded Word64 where
  minBound = 0
  maxBound = negate 1

instance Enum Word64 where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromTo #-}
  succ n = machineSucc n
  pred n = machinePred n
  toEnum n = sameNatural "toEnum" n
  fromEnum n = sameNatural "fromEnum" n
  enumFrom a = machineFromTo a maxBound
  enumFromThen a b = boundedFromThen a b
  enumFromTo a z = machineFromTo a z
  enumFromThenTo a b z = machineFromThenTo a b z

instance Enum Integer where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromTo #-}
  {-# INLINE enumFromThenTo #-}
  succ n = n + 1
  pred n = n - 1
  toEnum n = Small n
  fromEnum = lowBits
  enumFrom first = build (\cons _ -> let go !n = cons n (go (n + 1)) in go first)
  enumFromThen first second = let step = second - first; go !n = n : go (n + step) in go first
  enumFromTo first limit = build $ \cons nil ->
    let go !n = if n > limit then nil else cons n (go (n + 1)) in go first
  enumFromThenTo first second limit = build $ \cons nil ->
    let !step = second - first
        !rising = step >= 0
        go !n = if (if rising then n > limit else n < limit) then nil else cons n (go (n + step))
     in go first

chr :: Int -> Char
{-# INLINE chr #-}
chr n = if leUnsigned n 0x10ffff then unsafeChr n else badEnum "chr"

instance Bounded Char where
  minBound = unsafeChr 0
  maxBound = unsafeChr 0x10ffff

instance Enum Char where
  {-# INLINE enumFrom #-}
  {-# INLINE enumFromTo #-}
  toEnum = chr
  fromEnum = ord
  enumFrom a = boundedFrom a
  enumFromThen a b = boundedFromThen a b
  enumFromTo a z = coerce (machineFromTo (ord a) (ord z))

instance Bounded () where
  minBound = ()
  maxBound = ()

instance Enum () where
  toEnum n = if n == 0 then () else badEnum "().toEnum"
  fromEnum () = 0
  enumFrom a = boundedFrom a
  enumFromThen a b = boundedFromThen a b

instance Bounded Bool where
  minBound = False
  maxBound = True

instance Enum Bool where
  toEnum n
    | n == 0 = False
    | n == 1 = True
    | otherwise = badEnum "Bool.toEnum"
  fromEnum b = if b then 1 else 0
  enumFrom a = boundedFrom a
  enumFromThen a b = boundedFromThen a b

instance Bounded Ordering where
  minBound = LT
  maxBound = GT

instance Enum Ordering where
  toEnum n
    | n == 0 = LT
    | n == 1 = EQ
    | n == 2 = GT
    | otherwise = badEnum "Ordering.toEnum"
  fromEnum = constructorIndex
  enumFrom a = boundedFrom a
  enumFromThen a b = boundedFromThen a b
