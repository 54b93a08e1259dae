{-# LANGUAGE BangPatterns #-}

-- | How an array's items are stored: as pointers, or as plain bytes. Callers check each index against the bounds, and
-- the primitives check it against the store's length.
--
-- A store under construction is threaded through its writes, each of which returns it. It is always a function's last
-- argument, so that no partial application can capture it.
module Lazuli.Storage
  ( Store (..), Shaped (..), Array (..), UArray (..), Storage (..), Unboxed (..), writeList, undefinedElement
  ) where

import Lazuli.Base (oneShot)
import Lazuli.Prim

-- | The items of an array of type a. They are Bytes if that is unboxed.
newtype Store a e = Store (Items (a () e))

-- | The bounds, the fields of their 'Grid', and the items.
data Shaped a i e = Shaped !i !i !Int !Int !Int !Int !Int !(Store a e)

newtype Array i e = Array (Shaped Array i e)

newtype UArray i e = UArray (Shaped UArray i e)

class Storage e a where
  -- | Its items are undefined, or 0 if they are unboxed.
  blank :: Int -> Store a e
  filled :: Int -> e -> Store a e

  copyStore :: Store a e -> Store a e
  put :: Store a e -> Int -> e -> Store a e

  -- | For a finished store, and for one that may still be written.
  get, getNow :: Store a e -> Int -> Box e

  -- | The argument is not evaluated.
  isPacked :: Store a e -> Bool

  -- | Whether it is known to have room for so many items, and no more.
  holdsJust :: Int -> Store a e -> Bool

  -- | Evaluates as much of an item as 'put' would, so that a store need not be held across a call. The store is not
  -- evaluated.
  prepared :: Store a e -> e -> b -> b

  -- | Copies so many items from a position in one store to a position in another, going upwards.
  transfer :: Int -> Int -> Int -> Store a e -> Store a e -> Store a e

  {-# INLINE prepared #-}
  holdsJust _ _ = False
  prepared store x y = if isPacked store then x `seq` y else y
  transfer !count !from !to !source !target = go 0 target
    where
      go !at !store
        | at >= count = store
        | otherwise = case getNow source (from + at) of Box x -> go (at + 1) $! put store (to + at) x

undefinedElement :: a
{-# NOINLINE undefinedElement #-}
undefinedElement = error "(Array.!): undefined array element"

instance Storage e Array where
  {-# INLINE blank #-}
  {-# INLINE filled #-}
  blank size = filled size undefinedElement
  filled size x = coerce (newItems size x)
  copyStore (Store items) = Store (copyItems items)
  put store at x = coerce (writeItem (coerce store) at x)
  get store at = indexItem (coerce store) at
  getNow store at = readItem (coerce store) at
  isPacked _ = False
  holdsJust count (Store items) = itemCount items == count

class Unboxed e where
  -- | The argument is not evaluated.
  bitsOf :: e -> Int

  peek :: Bytes -> Int -> e
  poke :: Bytes -> Int -> e -> Bytes

instance Unboxed e => Storage e UArray where
  {-# INLINE blank #-}
  {-# INLINE get #-}
  {-# INLINE getNow #-}
  {-# INLINE put #-}
  blank size = sized undefined
    where
      sized :: Unboxed x => x -> Store UArray x
      sized x = coerce (newBytes (shiftRight (min size (shiftLeft 1 40) * bitsOf x + 63) 6 * 8))
  filled size x = let !empty = blank size in if size == 0 then empty else spread (bitsOf x) size x empty
  copyStore = coerce copyBytes
  put store at x = coerce (poke (coerce store) at x)
  get store at = let !x = peek (coerce store) at in Box x
  getNow store at = get store at
  isPacked _ = True

-- | Fills the first word with an item, and the rest with that word unless it is 0.
spread :: Unboxed e => Int -> Int -> e -> Store UArray e -> Store UArray e
spread bits size x store = coerce (first 0 (coerce store))
  where
    first !at !bytes
      | at * bits < 64 = first (at + 1) $! poke bytes at x
      | otherwise = let !word = index64 bytes 0 in if word == 0 then bytes else rest word 1 bytes
    rest !word !at !bytes = if at * 64 >= size * bits then bytes else rest word (at + 1) $! write64 bytes at word

instance Unboxed Int where
  bitsOf _ = 64
  peek = index64
  poke = write64

instance Unboxed Word where
  bitsOf _ = 64
  peek = coerce index64
  poke = coerce write64

instance Unboxed Word64 where
  bitsOf _ = 64
  peek = coerce index64
  poke = coerce write64

instance Unboxed Char where
  bitsOf _ = 32
  peek = coerce index32
  poke = coerce write32

instance Unboxed Double where
  bitsOf _ = 64
  peek bytes at = bitsToDouble (index64 bytes at)
  poke bytes at x = write64 bytes at (doubleToBits x)

instance Unboxed Float where
  bitsOf _ = 32
  peek bytes at = bitsToFloat (index32 bytes at)
  poke bytes at x = write32 bytes at (floatToBits x)

instance Unboxed Bool where
  {-# INLINE peek #-}
  {-# INLINE poke #-}
  bitsOf _ = 1
  peek bytes at = andInt (shiftRight (index64 bytes (shiftRight at 6)) (andInt at 63)) 1 /= 0
  poke !bytes !at !x =
    let !word = index64 bytes (shiftRight at 6)
        !bit = shiftLeft 1 (andInt at 63)
     in write64 bytes (shiftRight at 6) (if x then orInt word bit else andInt word (xorInt bit (-1)))

-- | Writes the first elements of a list, and does not look at the list beyond them.
writeList :: Storage e a => Int -> [e] -> Store a e -> Store a e
{-# INLINE writeList #-}
writeList size xs !start = if size == 0 then start else foldr step (\ !_ -> oneShot (\ !store -> store)) xs 0 start
  where
    {-# INLINE step #-}
    step x next = oneShot $ \ !at -> oneShot $ \ !store ->
      let !written = put store at x in if at + 1 == size then written else next (at + 1) written
