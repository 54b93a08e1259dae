{-# LANGUAGE AllowAmbiguousTypes #-}
{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | The items of unboxed vectors. An item is a row of slots, one for each number in it, all as wide as the widest.
module Lazuli.Vector.Unbox (Unbox, Packed) where

import Data.Complex (Complex (..))
import Data.Functor.Identity (Identity (..))
import Data.Ord (Down (..))
import Data.Semigroup (All (..), Any (..), Arg (..), Dual (..), Max (..), Min (..), Product (..), Sum (..))
import Lazuli.Narrow
import Lazuli.Prim
import Lazuli.Storage

class Unbox a where
  slots, slotBytes :: Int

  -- | These take the bytes in a slot, and the number of the item's first.
  load :: Int -> Bytes -> Int -> a
  save :: Int -> Bytes -> Int -> a -> Bytes

  -- | Evaluates all of an item.
  whole :: a -> b -> b

  slots = 1
  whole x y = x `seq` y

-- | Stands for an unboxed vector in a 'Store'.
data Packed s a

instance Unbox a => Storage a Packed where
  {-# INLINE blank #-}
  {-# INLINE get #-}
  {-# INLINE getNow #-}
  {-# INLINE put #-}
  {-# INLINE prepared #-}
  blank size = coerce (newBytes (min size (shiftLeft 1 40) * (slots @a * slotBytes @a)))
  filled size x = let !start = blank size in if size == 0 then start else repeated 1 $! put start 0 x
    where
      repeated !count !store
        | count >= size = store
        | otherwise = let !more = min 1024 count in repeated (count + more) $! transfer more 0 count store store
  copyStore = coerce copyBytes
  put store at x = coerce (save (slotBytes @a) (coerce store) (at * slots @a) x)
  get store at = let !x = load (slotBytes @a) (coerce store) (at * slots @a) in Box x
  getNow store at = get store at
  transfer count from to source target =
    let !width = slots @a * slotBytes @a
     in coerce (moveBytes (coerce target) (to * width) (coerce source) (from * width) (count * width))
  isPacked _ = True
  holdsJust count store = bytesLength (coerce store) == count * (slots @a * slotBytes @a)
  prepared _ x y = whole x y

instance Unbox Int where
  {-# INLINE load #-}
  {-# INLINE save #-}
  slotBytes = 8
  load width bytes at = case width of
    1 -> indexByte bytes at
    2 -> index16 bytes at
    4 -> index32 bytes at
    _ -> index64 bytes at
  save width bytes at x = case width of
    1 -> writeByte bytes at x
    2 -> write16 bytes at x
    4 -> write32 bytes at x
    _ -> write64 bytes at x

newtype AsInt a = AsInt a

instance (Integral a, Unboxed a) => Unbox (AsInt a) where
  {-# INLINE load #-}
  {-# INLINE save #-}
  slotBytes = shiftRight (bitsOf (0 :: a)) 3
  load width bytes at = AsInt (fromIntegral (load @Int width bytes at))
  save width bytes at (AsInt x) = save @Int width bytes at (fromIntegral x)

deriving via Int instance Unbox Word
deriving via Int instance Unbox Word64
deriving via Int instance Unbox Int64
deriving via AsInt Int8 instance Unbox Int8
deriving via AsInt Int16 instance Unbox Int16
deriving via AsInt Int32 instance Unbox Int32
deriving via AsInt Word8 instance Unbox Word8
deriving via AsInt Word16 instance Unbox Word16
deriving via AsInt Word32 instance Unbox Word32
deriving via Word32 instance Unbox Char

instance Unbox Bool where
  {-# INLINE load #-}
  {-# INLINE save #-}
  slotBytes = 1
  load width bytes at = load @Int width bytes at /= 0
  save width bytes at x = save width bytes at (fromEnum x)

instance Unbox Double where
  slotBytes = 8
  load _ = peek
  save _ = poke

instance Unbox Float where
  {-# INLINE load #-}
  {-# INLINE save #-}
  slotBytes = 4
  load width bytes at = bitsToFloat (load width bytes at)
  save width bytes at x = save width bytes at (floatToBits x)

instance Unbox () where
  slots = 0
  slotBytes = 1
  load _ _ _ = ()
  save _ bytes _ () = bytes

instance (Unbox a, Unbox b) => Unbox (a, b) where
  {-# INLINE load #-}
  {-# INLINE save #-}
  {-# INLINE whole #-}
  slots = slots @a + slots @b
  slotBytes = maxOfInts (slotBytes @a) (slotBytes @b)
  load width bytes at = let !a = load width bytes at; !b = load width bytes (at + slots @a) in (a, b)
  save width bytes at (a, b) = let !written = save width bytes at a in save width written (at + slots @a) b
  whole (a, b) y = whole a (whole b y)

-- | A type that is stored as a pair is.
class Paired a p | a -> p where
  toPair :: a -> p
  fromPair :: p -> a

newtype AsPair a = AsPair a

instance (Paired a p, Unbox p) => Unbox (AsPair a) where
  {-# INLINE load #-}
  {-# INLINE save #-}
  {-# INLINE whole #-}
  slots = slots @p
  slotBytes = slotBytes @p
  load width bytes at = AsPair (fromPair (load width bytes at))
  save width bytes at (AsPair x) = save width bytes at (toPair x)
  whole (AsPair x) y = whole (toPair x) y

instance Paired (a, b, c) (a, (b, c)) where
  toPair (a, b, c) = (a, (b, c))
  fromPair (a, (b, c)) = (a, b, c)

instance Paired (a, b, c, d) ((a, b), (c, d)) where
  toPair (a, b, c, d) = ((a, b), (c, d))
  fromPair ((a, b), (c, d)) = (a, b, c, d)

instance Paired (a, b, c, d, e) ((a, b), (c, d, e)) where
  toPair (a, b, c, d, e) = ((a, b), (c, d, e))
  fromPair ((a, b), (c, d, e)) = (a, b, c, d, e)

instance Paired (a, b, c, d, e, f) ((a, b, c), (d, e, f)) where
  toPair (a, b, c, d, e, f) = ((a, b, c), (d, e, f))
  fromPair ((a, b, c), (d, e, f)) = (a, b, c, d, e, f)

instance Paired (Complex a) (a, a) where
  toPair (a :+ b) = (a, b)
  fromPair (a, b) = a :+ b

instance Paired (Arg a b) (a, b) where
  toPair (Arg a b) = (a, b)
  fromPair (a, b) = Arg a b

deriving via AsPair (a, b, c) instance (Unbox a, Unbox b, Unbox c) => Unbox (a, b, c)
deriving via AsPair (a, b, c, d) instance (Unbox a, Unbox b, Unbox c, Unbox d) => Unbox (a, b, c, d)
deriving via AsPair (a, b, c, d, e) instance (Unbox a, Unbox b, Unbox c, Unbox d, Unbox e) => Unbox (a, b, c, d, e)
deriving via AsPair (a, b, c, d, e, f) instance
  (Unbox a, Unbox b, Unbox c, Unbox d, Unbox e, Unbox f) => Unbox (a, b, c, d, e, f)
deriving via AsPair (Complex a) instance Unbox a => Unbox (Complex a)
deriving via AsPair (Arg a b) instance (Unbox a, Unbox b) => Unbox (Arg a b)

deriving newtype instance Unbox All
deriving newtype instance Unbox Any
deriving newtype instance Unbox a => Unbox (Down a)
deriving newtype instance Unbox a => Unbox (Dual a)
deriving newtype instance Unbox a => Unbox (Identity a)
deriving newtype instance Unbox a => Unbox (Max a)
deriving newtype instance Unbox a => Unbox (Min a)
deriving newtype instance Unbox a => Unbox (Product a)
deriving newtype instance Unbox a => Unbox (Sum a)
