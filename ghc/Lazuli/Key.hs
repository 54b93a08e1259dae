{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE CPP #-}
{-# LANGUAGE DefaultSignatures #-}
{-# LANGUAGE FlexibleContexts #-}
{-# LANGUAGE FlexibleInstances #-}
{-# LANGUAGE ScopedTypeVariables #-}
{-# LANGUAGE TypeOperators #-}
{-# LANGUAGE UndecidableInstances #-}

-- | Flat forms under GHC, for the modules beside this one. lib/Lazuli/Key.hs defines them.
module Lazuli.Key (Key, Flat, flat, rebuilt) where

import Data.Array (Array)
import Data.Array.Unboxed (IArray, Ix, UArray, bounds, elems, listArray)
import Data.Bits
import qualified Data.ByteString as ByteString
import Data.Char (ord)
import Data.Complex (Complex)
import Data.Foldable (toList)
import Data.Functor.Identity (Identity)
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List (foldl', unfoldr)
import Data.List.NonEmpty (NonEmpty)
import qualified Data.Map as Map
import Data.Monoid (All, Any, Product, Sum)
import Data.Ord (Down)
import Data.Semigroup (Max, Min)
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Data.Word
import GHC.Float
import GHC.Generics
import GHC.Real (Ratio (..))
import Numeric.Natural (Natural)
#ifdef MIN_VERSION_unordered_containers
import Data.Hashable (Hashable (..))
import qualified Data.HashMap.Lazy as HashMap
import qualified Data.HashSet as HashSet
import Data.List (sortOn)
#endif

-- | A key's hash, and all but the first word of its flat form. Tables are in this order.
data Flat = Flat !Word64 ![Word64]
  deriving (Eq, Ord)

flat :: Key a => a -> Flat
flat x = case wordsOf x of
  [] -> Flat (mix 0) []
  first : rest -> Flat (mix (first `xor` foldl' (\sofar w -> mix (sofar + w + 1)) 0 rest)) rest
  where
    mix w = fold (fold (fold w * 0x2545f4914f6cdd1d) * 0x1e3779b97f4a7c15)
    fold w = w `xor` shiftR w 32

wordsOf :: Key a => a -> [Word64]
wordsOf x = maybe (finish (put x (Pen [] 0 0))) pure (word x)
  where
    finish (Pen full used partial) = reverse ([partial | used > 0] ++ full)

-- | The full words, last first; and the bits after them.
data Pen = Pen [Word64] !Int !Word64

bits :: Integral a => Int -> a -> Pen -> Pen
{-# INLINE bits #-}
bits count n (Pen full used partial)
  | used + count < 64 = Pen full (used + count) joined
  | otherwise = Pen (joined : full) (used + count - 64) (shiftR low (64 - used))
  where
    low = fromIntegral n .&. (shiftL 1 count - 1)
    !joined = partial .|. shiftL low used

tag :: Int -> Int -> Pen -> Pen
tag = bits

infixl 1 &>
(&>) :: (Pen -> Pen) -> (Pen -> Pen) -> Pen -> Pen
{-# INLINE (&>) #-}
first &> second = \pen -> second $! first pen

each :: (a -> Pen -> Pen) -> [a] -> Pen -> Pen
each f xs pen = foldl' (flip f) pen xs

class Key a where
  put :: a -> Pen -> Pen
  default put :: (Generic a, Shape (Rep a)) => a -> Pen -> Pen
  put x = tag (64 - countLeadingZeros (choices (from x) - 1)) (choice (from x)) &> putFields (from x)

  -- | The flat form of a whole key, if the type's is always one word.
  word :: a -> Maybe Word64
  default word :: (Generic a, Shape (Rep a)) => a -> Maybe Word64
  word = onlyWord . from

  -- | The value that a table gives back. Evaluating it evaluates all of the argument.
  rebuilt :: a -> a
  default rebuilt :: (Generic a, Shape (Rep a)) => a -> a
  rebuilt x = to $! rebuiltFields (from x)

class Shape f where
  choices, choice :: f p -> Int
  putFields :: f p -> Pen -> Pen
  onlyWord :: f p -> Maybe Word64
  rebuiltFields :: f p -> f p
  choices _ = 1
  choice _ = 0
  onlyWord _ = Nothing

instance Shape U1 where
  putFields U1 = id
  rebuiltFields = id

instance Key a => Shape (K1 i a) where
  putFields = put . unK1
  onlyWord = word . unK1
  rebuiltFields = K1 . rebuilt . unK1

instance Shape f => Shape (M1 i c f) where
  choices = choices . unM1
  choice = choice . unM1
  putFields = putFields . unM1
  onlyWord = onlyWord . unM1
  rebuiltFields = M1 . rebuiltFields . unM1

instance (Shape f, Shape g) => Shape (f :*: g) where
  putFields (a :*: b) = putFields a &> putFields b
  rebuiltFields (a :*: b) = let !a' = rebuiltFields a; !b' = rebuiltFields b in a' :*: b'

instance (Shape f, Shape g) => Shape (f :+: g) where
  choices _ = choices (undefined :: f ()) + choices (undefined :: g ())
  choice (L1 a) = choice a
  choice (R1 b) = choices (undefined :: f ()) + choice b
  putFields (L1 a) = putFields a
  putFields (R1 b) = putFields b
  rebuiltFields (L1 a) = L1 $! rebuiltFields a
  rebuiltFields (R1 b) = R1 $! rebuiltFields b

instance Key Int where
  put n
    | 0 <= n && n < 16 = bits 5 (2 * n)
    | otherwise = bits 4 (2 * more + 1) &> bits (8 * more + 8) folded
    where
      folded = shiftL n 1 `xor` shiftR n 63
      more = (63 - countLeadingZeros folded) `div` 8
  word = Just . fromIntegral
  rebuilt = id

instance Key Word where { put n = put (fromIntegral n :: Int); word = Just . fromIntegral; rebuilt = id }
instance Key Word64 where { put = bits 64; word = Just; rebuilt = id }
instance Key Int64 where { put = bits 64; word = Just . fromIntegral; rebuilt = id }
instance Key Word32 where { put = bits 32; word _ = Nothing; rebuilt = id }
instance Key Int32 where { put = bits 32; word _ = Nothing; rebuilt = id }
instance Key Word16 where { put = bits 16; word _ = Nothing; rebuilt = id }
instance Key Int16 where { put = bits 16; word _ = Nothing; rebuilt = id }
instance Key Word8 where { put = bits 8; word _ = Nothing; rebuilt = id }
instance Key Int8 where { put = bits 8; word _ = Nothing; rebuilt = id }
instance Key Natural where { put = put . toInteger; word _ = Nothing; rebuilt = id }

instance Key Char where
  put c = if ord c < 128 then bits 8 (2 * ord c) else bits 22 (2 * ord c + 1)
  word _ = Nothing
  rebuilt = id

instance Key Double where
  put = bits 64 . castDoubleToWord64 . rebuilt
  word = Just . castDoubleToWord64 . rebuilt
  rebuilt x = if isNaN x then castWord64ToDouble 0xfff8000000000000 else x

instance Key Float where
  put = bits 32 . castFloatToWord32 . rebuilt
  word _ = Nothing
  rebuilt x = if isNaN x then castWord32ToFloat 0xffc00000 else x

instance Key Integer where
  put n = case toIntegralSized n of
    Just (small :: Int) -> tag 1 0 &> put small
    Nothing -> tag 1 1 &> put (fromInteger (signum n) * length limbs) &> each (bits 64) limbs
    where
      limbs = unfoldr (\rest -> if rest == 0 then Nothing else Just (rest, shiftR rest 64)) (abs n)
  word _ = Nothing
  rebuilt = id

instance Key a => Key [a] where
  put xs = each (\x -> tag 1 1 &> put x) xs &> tag 1 0
  word _ = Nothing
  rebuilt xs = reverse (foldl' (\done x -> (: done) $! rebuilt x) [] xs)

instance Key ()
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
instance Key a => Key (NonEmpty a)
instance Key a => Key (Complex a)
instance Key a => Key (Identity a)
instance Key a => Key (Down a)
instance Key a => Key (Sum a)
instance Key a => Key (Product a)
instance Key a => Key (Min a)
instance Key a => Key (Max a)
instance Key All
instance Key Any

-- GHC has no Generic for these. Each is flattened as its first seven parts, and then the rest.
instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h) => Key (a, b, c, d, e, f, g, h) where
  put (a, b, c, d, e, f, g, h) = put ((a, b, c, d, e, f, g), h)
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h) =
    case rebuilt ((a, b, c, d, e, f, g), h) of
      ((a1, b1, c1, d1, e1, f1, g1), h1) -> (a1, b1, c1, d1, e1, f1, g1, h1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i) => Key (a, b, c, d, e, f, g, h, i) where
  put (a, b, c, d, e, f, g, h, i) = put ((a, b, c, d, e, f, g), (h, i))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j)
  => Key (a, b, c, d, e, f, g, h, i, j) where
  put (a, b, c, d, e, f, g, h, i, j) = put ((a, b, c, d, e, f, g), (h, i, j))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k)
  => Key (a, b, c, d, e, f, g, h, i, j, k) where
  put (a, b, c, d, e, f, g, h, i, j, k) = put ((a, b, c, d, e, f, g), (h, i, j, k))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j, k) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j, k)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1, k1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1, k1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l) where
  put (a, b, c, d, e, f, g, h, i, j, k, l) = put ((a, b, c, d, e, f, g), (h, i, j, k, l))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j, k, l) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j, k, l)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1, k1, l1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1, k1, l1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m) where
  put (a, b, c, d, e, f, g, h, i, j, k, l, m) = put ((a, b, c, d, e, f, g), (h, i, j, k, l, m))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j, k, l, m) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j, k, l, m)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1, k1, l1, m1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1, k1, l1, m1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m, Key n)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m, n) where
  put (a, b, c, d, e, f, g, h, i, j, k, l, m, n) = put ((a, b, c, d, e, f, g), (h, i, j, k, l, m, n))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j, k, l, m, n) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j, k, l, m, n)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1, k1, l1, m1, n1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1, k1, l1, m1, n1)

instance (Key a, Key b, Key c, Key d, Key e, Key f, Key g, Key h, Key i, Key j, Key k, Key l, Key m, Key n, Key o)
  => Key (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) where
  put (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) = put ((a, b, c, d, e, f, g), (h, i, j, k, l, m, n, o))
  word _ = Nothing
  rebuilt (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) =
    case rebuilt ((a, b, c, d, e, f, g), (h, i, j, k, l, m, n, o)) of
      ((a1, b1, c1, d1, e1, f1, g1), (h1, i1, j1, k1, l1, m1, n1, o1)) -> (a1, b1, c1, d1, e1, f1, g1, h1, i1, j1, k1, l1, m1, n1, o1)

instance Key a => Key (Ratio a) where
  put (n :% d) = put (n, d)
  word _ = Nothing
  rebuilt (n :% d) = rebuilt n :% rebuilt d

instance Key a => Key (Set.Set a) where
  put = put . Set.toAscList
  word _ = Nothing
  rebuilt = Set.fromDistinctAscList . rebuilt . Set.toAscList

instance (Key k, Key v) => Key (Map.Map k v) where
  put = put . Map.toAscList
  word _ = Nothing
  rebuilt = Map.fromDistinctAscList . rebuilt . Map.toAscList

instance Key IntSet.IntSet where
  put = put . IntSet.toAscList
  word _ = Nothing
  rebuilt = id

instance Key v => Key (IntMap.IntMap v) where
  put = put . IntMap.toAscList
  word _ = Nothing
  rebuilt = IntMap.fromList . rebuilt . IntMap.toAscList

#ifdef MIN_VERSION_unordered_containers
hashOrder :: (Hashable a, Key a) => a -> (Int, [Word64])
hashOrder x = (hash x, wordsOf x)

instance (Eq a, Hashable a, Key a) => Key (HashSet.HashSet a) where
  put = put . sortOn hashOrder . HashSet.toList
  word _ = Nothing
  rebuilt = HashSet.fromList . rebuilt . sortOn hashOrder . HashSet.toList

instance (Eq k, Hashable k, Key k, Key v) => Key (HashMap.HashMap k v) where
  put = put . sortOn (hashOrder . fst) . HashMap.toList
  word _ = Nothing
  rebuilt = HashMap.fromList . rebuilt . sortOn (hashOrder . fst) . HashMap.toList
#endif

instance Key a => Key (Seq.Seq a) where
  put = put . toList
  word _ = Nothing
  rebuilt = Seq.fromList . rebuilt . toList

instance Key ByteString.ByteString where
  put text = put (ByteString.length text) &> each put (ByteString.unpack text)
  word _ = Nothing
  rebuilt = id

rebuiltArray :: (IArray a e, Ix i, Key i, Key e) => a i e -> a i e
rebuiltArray a = case rebuilt (bounds a, elems a) of (limits, xs) -> listArray limits xs

instance (Ix i, Key i, Key e) => Key (Array i e) where
  put a = put (bounds a) &> each put (elems a)
  word _ = Nothing
  rebuilt = rebuiltArray

instance (IArray UArray e, Ix i, Key i, Key e) => Key (UArray i e) where
  put a = put (bounds a) &> each put (elems a)
  word _ = Nothing
  rebuilt = rebuiltArray
