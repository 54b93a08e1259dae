{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Flat forms. ghc/Lazuli/Key.hs must agree with these.
--
-- The methods of an instance that has none are written by src/types/derive_key.cc, with the names of this module.
--
-- A flat form is a string of bits, which fill 64-bit words from the low end.
--
-- - A type that derives `Generic`, and lists, tuples and the like: the constructor's index, in as few bits as hold
--   every index; then its fields.
-- - `Int`, `Word`: from 0 to 15: a 0 and four bits. Otherwise a 1, three bits for the number of bytes less one, and
--   those bytes, with the sign in the lowest bit.
-- - `Int8` to `Word64`, `Float`, `Double`: their own width.
-- - `Char`: a 0 and 7 bits, or a 1 and 21.
-- - `Integer`, `Natural`: a 0 and an `Int`; or a 1, the signed count of words as an `Int`, and the magnitude's words.
-- - Sets, maps, `Seq`: the list of their elements or pairs, in order. That of a `HashSet` or `HashMap` is by hash,
--   and then by the words of the key's flat form, unsigned.
-- - `ByteString`; arrays: the length as an `Int`, or the bounds; then the elements.
-- - A whole key or value that is an `Int`, `Word`, `Int64`, `Word64` or `Double`, or wraps only one: that word.
module Lazuli.Key (Key (..), Form (..), form, putWhole, getWhole, flat, rebuilt, sameFlat) where

import Data.Bits (shiftL, (.|.))
import Data.Complex (Complex (..))
import Data.Foldable (toList)
import Data.Functor.Identity (Identity (..))
import Data.Hashable (Hashable (..))
import qualified Data.HashMap.Lazy as HashMap
import qualified Data.HashSet as HashSet
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List (sortOn)
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Monoid (All (..), Any (..), Product (..), Sum (..))
import Data.Ord (Down (..))
import Data.Semigroup (Max (..), Min (..))
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Lazuli.Array
import Lazuli.ByteString
import Lazuli.Flat
import Lazuli.Ix (Grid (..), Ix)
import Lazuli.Narrow
import Lazuli.Prim
import Lazuli.Real (Ratio (..))
import qualified Lazuli.Storage as Storage
import Numeric.Natural (Natural)

-- | What a whole key or value of a type takes: no bits, one word that is 'toWord', or the bits of 'put'.
data Form = NoBits | OneWord | SomeBits

class Key a where
  -- | Evaluates all of it.
  put :: a -> Draft -> Draft

  get :: Bytes -> Int -> Got a

  -- | For 'form'. It looks through at most so many wrappers, since those of @newtype R = R R@ have no end.
  formWithin :: Int -> a -> Form

  toWord :: a -> Int
  fromWord :: Int -> a

  formWithin _ _ = SomeBits
  toWord _ = 0
  fromWord _ = error "fromWord: not a word"

-- | The argument is not evaluated.
form :: Key a => a -> Form
{-# INLINE form #-}
form x = formWithin 1000 x

-- | For a key or a value that is no part of another.
putWhole :: Key a => a -> Draft -> Draft
{-# INLINE putWhole #-}
putWhole x !draft = case form x of
  OneWord -> putWord (toWord x) draft
  _ -> put x draft

-- | From the word of this number on.
getWhole :: forall a. Key a => Bytes -> Int -> a
{-# INLINE getWhole #-}
getWhole bytes at = case form (undefined :: a) of
  OneWord -> fromWord (index64 bytes at)
  _ -> case get bytes (64 * at) of Got _ x -> x

-- | A finished draft, which starts at its second word and has one to spare.
flat :: Key a => a -> Bytes
flat x = let !empty = newDraft 1 8; !full = putWhole x empty in reserve (wordsUpTo (position full) + 1) full

-- | What a table would give back.
rebuilt :: Key a => a -> a
{-# INLINE rebuilt #-}
rebuilt x = case form x of
  OneWord -> fromWord $! toWord x
  _ -> let !bytes = flat x in getWhole bytes 1

-- | Whether two values are equal as keys. The first is flattened once.
sameFlat :: Key a => a -> a -> Bool
{-# INLINE sameFlat #-}
sameFlat x = case form x of
  OneWord -> let !word = toWord x in \y -> toWord y == word
  _ ->
    let !a = flat x
     in \y -> let !b = flat y in all (\at -> index64 a at == index64 b at) [0 .. wordsUpTo (position a) - 1]

through :: (a -> b) -> Got a -> Got b
{-# INLINE through #-}
through f (Got at x) = Got at (f x)

instance Key Int where
  {-# INLINE put #-}
  {-# INLINE get #-}
  put n draft = putInt n draft
  get bytes at = getInt bytes at
  formWithin _ _ = OneWord
  toWord n = n
  fromWord n = n

instance Key Word where
  put n draft = putInt (coerce n) draft
  get bytes at = through coerce (getInt bytes at)
  formWithin _ _ = OneWord
  toWord n = coerce n
  fromWord n = coerce n

putLow :: Integral a => Int -> a -> Draft -> Draft
{-# INLINE putLow #-}
putLow count n draft = putBits count (lowBits count (fromIntegral n)) draft

getLow :: Num a => Int -> Bytes -> Int -> Got a
{-# INLINE getLow #-}
getLow count bytes at = Got (at + count) (fromIntegral (getBits count bytes at))

instance Key Word64 where
  put n draft = putLow 64 n draft
  get bytes at = getLow 64 bytes at
  formWithin _ _ = OneWord
  toWord n = coerce n
  fromWord n = coerce n

instance Key Int64 where
  put n draft = putLow 64 n draft
  get bytes at = getLow 64 bytes at
  formWithin _ _ = OneWord
  toWord n = fromIntegral n
  fromWord n = fromIntegral n

instance Key Word32 where
  put n draft = putLow 32 n draft
  get bytes at = getLow 32 bytes at

instance Key Int32 where
  put n draft = putLow 32 n draft
  get bytes at = getLow 32 bytes at

instance Key Word16 where
  put n draft = putLow 16 n draft
  get bytes at = getLow 16 bytes at

instance Key Int16 where
  put n draft = putLow 16 n draft
  get bytes at = getLow 16 bytes at

instance Key Word8 where
  put n draft = putLow 8 n draft
  get bytes at = getLow 8 bytes at

instance Key Int8 where
  put n draft = putLow 8 n draft
  get bytes at = getLow 8 bytes at

instance Key Char where
  put c draft = if ord c < 128 then putBits 8 (2 * ord c) draft else putBits 22 (2 * ord c + 1) draft
  get bytes at = case getBits 22 bytes at of
    code
      | even code -> Got (at + 8) (unsafeChr (andInt (shiftRight code 1) 127))
      | otherwise -> Got (at + 22) (unsafeChr (min 0x10ffff (shiftRight code 1)))

instance Key Double where
  put x draft = putWord (toWord x) draft
  get bytes at = Got (at + 64) (bitsToDouble (getWord bytes at))
  formWithin _ _ = OneWord
  toWord x = if x /= x then -0x8000000000000 else doubleToBits x
  fromWord n = bitsToDouble n

instance Key Float where
  put x draft = putLow 32 (if x /= x then 0xffc00000 else floatToBits x) draft
  get bytes at = Got (at + 32) (bitsToFloat (getBits 32 bytes at))

-- | A 0 and an Int; or a 1, the signed number of words in the magnitude as an Int, and those words from the lowest.
instance Key Integer where
  put (Small n) draft = let !tagged = putBits 1 0 draft in putInt n tagged
  put (Big limbs) draft = let !tagged = putBits 1 1 draft; !begun = putInt (index64 limbs 0) tagged in go 1 begun
    where
      go !i !rest
        | i > abs (index64 limbs 0) = rest
        | otherwise = let !more = putWord (index64 limbs i) rest in go (i + 1) more
  get bytes at = case getInt bytes (at + 1) of
    Got start n
      | getBits 1 bytes at == 0 -> Got start (Small n)
      | otherwise -> Got (start + 64 * abs n) (toInteger (signum n) * magnitude 0 (abs n))
      where
        magnitude from count
          | count <= 1 = toInteger (coerce (getWord bytes (start + 64 * from)) :: Word)
          | otherwise =
              let half = count `quot` 2
               in magnitude from half .|. shiftL (magnitude (from + half) (count - half)) (64 * half)

instance Key Natural where
  put n draft = put (toInteger n) draft
  get bytes at = through fromInteger (get bytes at)

instance Key () where
  put () draft = draft
  get _ at = Got at ()
  formWithin _ _ = NoBits

instance Key a => Key [a] where
  put [] draft = putBits 1 0 draft
  put (x : rest) draft = let !tagged = putBits 1 1 draft; !more = put x tagged in put rest more
  get bytes at
    | getBits 1 bytes at == 0 = Got (at + 1) []
    | otherwise = case get bytes (at + 1) of Got next x -> through (x :) (get bytes next)

instance Key Bool
instance Key Ordering
instance Key a => Key (Maybe a)
instance (Key a, Key b) => Key (Either a b)
instance (Key a, Key b) => Key (a, b)
instance (Key a, Key b, Key c) => Key (a, b, c)
instance (Key a, Key b, Key c, Key d) => Key (a, b, c, d)
instance (Key a, Key b, Key c, Key d, Key e) => Key (a, b, c, d, e)
instance (Key a, Key b, Key c, Key d, Key e, Key f) => Key (a, b, c, d, e, f)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g) => Key (a, b, c, d, e, f, g)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h) => Key (a, b, c, d, e, f, g, h)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i) => Key (a, b, c, d, e, f, g, h, i)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j)
  => Key (a, b, c, d, e, f, g, h, i, j)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k)
  => Key (a, b, c, d, e, f, g, h, i, j, k)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m, Key n)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m, n)
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m, Key n, Key o)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
instance Key a => Key (NonEmpty a)
instance Key a => Key (Ratio a)
instance Key a => Key (Complex a)
instance Key a => Key (Identity a)
instance Key a => Key (Down a)
instance Key a => Key (Sum a)
instance Key a => Key (Product a)
instance Key a => Key (Min a)
instance Key a => Key (Max a)
instance Key All
instance Key Any

instance Key a => Key (Set.Set a) where
  put set draft = put (Set.toAscList set) draft
  get bytes at = through Set.fromDistinctAscList (get bytes at)

instance (Key k, Key v) => Key (Map.Map k v) where
  put pairs draft = put (Map.toAscList pairs) draft
  get bytes at = through Map.fromDistinctAscList (get bytes at)

instance Key IntSet.IntSet where
  put set draft = put (IntSet.toAscList set) draft
  get bytes at = through IntSet.fromList (get bytes at)

instance Key v => Key (IntMap.IntMap v) where
  put pairs draft = put (IntMap.toAscList pairs) draft
  get bytes at = through IntMap.fromList (get bytes at)

-- | Keys with one hash lie in the order of their insertion, which must not show.
hashOrder :: (Hashable a, Key a) => a -> (Int, [Word])
hashOrder x = (hash x, let !bytes = flat x in [coerce (index64 bytes at) | at <- [1 .. wordsUpTo (position bytes) - 1]])

instance (Eq a, Hashable a, Key a) => Key (HashSet.HashSet a) where
  put set draft = put (sortOn hashOrder (HashSet.toList set)) draft
  get bytes at = through HashSet.fromList (get bytes at)

instance (Eq k, Hashable k, Key k, Key v) => Key (HashMap.HashMap k v) where
  put pairs draft = put (sortOn (hashOrder . fst) (HashMap.toList pairs)) draft
  get bytes at = through HashMap.fromList (get bytes at)

instance Key a => Key (Seq.Seq a) where
  put xs draft = put (toList xs) draft
  get bytes at = through Seq.fromList (get bytes at)

-- | Its length, and its bytes.
instance Key ByteString where
  put text@(Slice _ _ count) draft = let !begun = putInt count draft in go 0 begun
    where
      go !i !rest = if i == count then rest else let !more = putBits 8 (byteAt text i) rest in go (i + 1) more
  get bytes at = case getInt bytes at of
    Got start count -> let !empty = newBytes count; !full = go 0 empty in Got (start + 8 * count) (whole full)
      where
        go !i !text
          | i == count = text
          | otherwise = let !more = writeByte text i (getBits 8 bytes (start + 8 * i)) in go (i + 1) more

-- | Its bounds, and its elements.
putArray :: (IArray a e, Ix i, Key i, Key e) => a i e -> Draft -> Draft
putArray a !draft = let !begun = put (bounds a) draft in go 0 begun
  where
    go !i !rest = if i == numElements a then rest else let !more = put (unsafeAt a i) rest in go (i + 1) more

getArray :: (IArray a e, Ix i, Key i, Key e) => Bytes -> Int -> Got (a i e)
getArray bytes at = case get bytes at of
  Got start limits@(low, high) -> case checkedGrid limits of
    Grid size top rows left columns -> let !empty = Storage.blank size in go 0 start empty
      where
        go !i !from !store
          | i == size = Got from (unshaped (Storage.Shaped low high size top rows left columns store))
          | otherwise = case get bytes from of Got next x -> let !more = Storage.put store i x in go (i + 1) next more

instance (Ix i, Key i, Key e) => Key (Array i e) where
  put a draft = putArray a draft
  get bytes at = getArray bytes at

instance (IArray UArray e, Ix i, Key i, Key e) => Key (UArray i e) where
  put a draft = putArray a draft
  get bytes at = getArray bytes at
