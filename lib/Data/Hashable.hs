{-# LANGUAGE BangPatterns #-}

-- | Hashes, for `HashMap` and `HashSet`.
module Data.Hashable (Hashable (..), hashUsing, Hashed, hashed, unhashed) where

import Control.DeepSeq (NFData (..))
import Data.Bits (shiftR)
import Data.Complex (Complex (..))
import Data.Foldable (foldl')
import Data.Functor.Const (Const (..))
import Data.Functor.Identity (Identity (..))
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Ratio
import Data.Semigroup (Arg (..), First (..), Last (..), Max (..), Min (..))
import Data.Sequence (Seq)
import Data.Set (Set)
import Data.Tree (Tree (..))
import Data.Void
import Data.Word
import Lazuli.ByteString (ByteString (..))
import Lazuli.Hash
import Lazuli.Prim
import Numeric.Natural (Natural)

hashUsing :: Hashable b => (a -> b) -> Int -> a -> Int
{-# INLINE hashUsing #-}
hashUsing f salt x = hashWithSalt salt (f x)

-- | A value with its hash, which is computed once.
data Hashed a = Hashed !Int a deriving (Eq, Foldable)

hashed :: Hashable a => a -> Hashed a
hashed x = Hashed (hash x) x

unhashed :: Hashed a -> a
unhashed (Hashed _ x) = x

instance Ord a => Ord (Hashed a) where
  compare a b = compare (unhashed a) (unhashed b)

instance Show a => Show (Hashed a) where
  showsPrec precedence (Hashed _ x) = showParen (precedence > 10) (showString "hashed " . showsPrec 11 x)

instance NFData a => NFData (Hashed a) where
  rnf = rnf . unhashed

instance Hashable (Hashed a) where
  hash (Hashed code _) = code
  hashWithSalt salt x = mix salt (hash x)

-- Numbers

-- | Its hash is its value.
newtype Plain a = Plain a

instance Enum a => Hashable (Plain a) where
  hash (Plain x) = fromEnum x
  hashWithSalt salt x = mix salt (hash x)

-- | Its hash starts from the usual salt, whatever that of the type inside does.
newtype Salted a = Salted a

instance Hashable a => Hashable (Salted a) where
  hashWithSalt salt (Salted x) = hashWithSalt salt x

deriving via Plain () instance Hashable ()
deriving via Plain Bool instance Hashable Bool
deriving via Plain Ordering instance Hashable Ordering
deriving via Plain Int instance Hashable Int
deriving via Int instance Hashable Char
deriving via Int instance Hashable Int8
deriving via Int instance Hashable Int16
deriving via Int instance Hashable Int32
deriving via Int instance Hashable Int64
deriving via Int instance Hashable Word
deriving via Int instance Hashable Word8
deriving via Int instance Hashable Word16
deriving via Int instance Hashable Word32
deriving via Salted Int instance Hashable Word64

instance Hashable Integer where
  hash (Small n) = n
  hash n = hash (Salted n)
  hashWithSalt salt (Small n) = mix salt n
  hashWithSalt salt n = fromInteger (signum n) * mixLimbs salt (abs n)

instance Hashable Natural where
  hash n = if n <= fromIntegral (maxBound :: Word) then fromIntegral n else hash (Salted n)
  hashWithSalt salt n = if n <= fromIntegral (maxBound :: Word) then mix salt (hash n) else mixLimbs salt (toInteger n)

mixLimbs :: Int -> Integer -> Int
mixLimbs = go 0
  where
    go !count !salt 0 = mix salt count
    go count salt n = go (count + 1) (foldl' mix salt (bytesOf (fromInteger n))) (shiftR n 64)
    bytesOf !word = [andInt (shiftRight word (8 * at)) 0xff | at <- [0 .. 7]]

-- | The two zeros are equal. The bits of a NaN may differ from node to node, so each hashes as @0 / 0@ does.
instance Hashable Double where
  hash x = if x == 0 then 0 else hash (Salted (if x /= x then shiftLeft (-1) 51 else doubleToBits x))
  hashWithSalt salt x = mix salt (hash x)

instance Hashable Float where
  hash x = if x == 0 then 0 else if x /= x then 0xffc00000 else floatToBits x
  hashWithSalt salt x = mix salt (hash x)

instance Hashable a => Hashable (Complex a) where
  hash (a :+ b) = hash (a, b)
  hashWithSalt salt (a :+ b) = hashWithSalt salt (a, b)

instance Hashable a => Hashable (Ratio a) where
  hash r = hash (numerator r, denominator r)
  hashWithSalt salt r = hashWithSalt salt (numerator r, denominator r)

-- Choices and wrappers

-- | Stands for the second constructor.
second :: Int
second = 0x5555555555555555

instance Hashable Void where
  hashWithSalt _ = absurd

instance Hashable a => Hashable (Maybe a) where
  hash = maybe 0 (hashWithSalt second)
  hashWithSalt !salt = maybe (mix salt 0) (hashWithSalt (mix salt second))

instance (Hashable a, Hashable b) => Hashable (Either a b) where
  hash = hashWithSalt 0
  hashWithSalt !salt = either (hashWithSalt (mix salt 0)) (hashWithSalt (mix salt second))

instance Hashable a => Hashable (Arg a b) where
  hashWithSalt salt (Arg a _) = hashWithSalt salt a

deriving via Salted a instance Hashable a => Hashable (Const a b)
deriving via Salted a instance Hashable a => Hashable (First a)
deriving via Salted a instance Hashable a => Hashable (Identity a)
deriving via Salted a instance Hashable a => Hashable (Last a)
deriving via Salted a instance Hashable a => Hashable (Max a)
deriving via Salted a instance Hashable a => Hashable (Min a)

-- Collections

instance Hashable a => Hashable [a] where
  hashWithSalt start list = go 0 start list
    where
      go !count !salt [] = mix salt count
      go count salt (x : xs) = go (count + 1) (hashWithSalt salt x) xs

instance Hashable a => Hashable (NonEmpty a) where
  hashWithSalt salt (x :| xs) = hashWithSalt salt (x, xs)

instance Hashable a => Hashable (Tree a) where
  hashWithSalt salt (Node x children) = hashWithSalt salt (x, children)

instance Hashable ByteString where
  hashWithSalt salt (Slice bytes offset size) = mixBytes (mix salt size) bytes offset (offset + size)

instance Hashable a => Hashable (Seq a) where
  hashWithSalt salt xs = foldl' hashWithSalt (mix salt (length xs)) xs

instance Hashable a => Hashable (Set a) where
  hashWithSalt salt xs = foldl' hashWithSalt (mix salt (length xs)) xs

instance Hashable IntSet.IntSet where
  hashWithSalt salt xs = IntSet.foldl' mix (mix salt (IntSet.size xs)) xs

instance (Hashable k, Hashable a) => Hashable (Map.Map k a) where
  hashWithSalt salt m = Map.foldlWithKey' (\acc key x -> hashWithSalt acc (key, x)) (mix salt (length m)) m

instance Hashable a => Hashable (IntMap.IntMap a) where
  hashWithSalt salt m = IntMap.foldlWithKey' (\acc key x -> hashWithSalt acc (key, x)) (mix salt (length m)) m

-- Tuples. The first part's hash is the salt for the rest.

instance (Hashable a, Hashable b) => Hashable (a, b) where
  {-# INLINE hash #-}
  {-# INLINE hashWithSalt #-}
  hash (a, b) = hashWithSalt (hash a) b
  hashWithSalt salt (a, b) = hashWithSalt (hashWithSalt salt a) b

instance (Hashable a, Hashable b, Hashable c) => Hashable (a, b, c) where
  hash (a, b, c) = hash (a, (b, c))
  hashWithSalt salt (a, b, c) = hashWithSalt salt (a, (b, c))

instance (Hashable a, Hashable b, Hashable c, Hashable d) => Hashable (a, b, c, d) where
  hash (a, b, c, d) = hash (a, (b, c, d))
  hashWithSalt salt (a, b, c, d) = hashWithSalt salt (a, (b, c, d))

instance (Hashable a, Hashable b, Hashable c, Hashable d, Hashable e) => Hashable (a, b, c, d, e) where
  hash (a, b, c, d, e) = hash (a, (b, c, d, e))
  hashWithSalt salt (a, b, c, d, e) = hashWithSalt salt (a, (b, c, d, e))

instance (Hashable a, Hashable b, Hashable c, Hashable d, Hashable e, Hashable f) => Hashable (a, b, c, d, e, f) where
  hash (a, b, c, d, e, f) = hash (a, (b, c, d, e, f))
  hashWithSalt salt (a, b, c, d, e, f) = hashWithSalt salt (a, (b, c, d, e, f))

instance (Hashable a, Hashable b, Hashable c, Hashable d, Hashable e, Hashable f, Hashable g)
  => Hashable (a, b, c, d, e, f, g) where
  hash (a, b, c, d, e, f, g) = hash (a, (b, c, d, e, f, g))
  hashWithSalt salt (a, b, c, d, e, f, g) = hashWithSalt salt (a, (b, c, d, e, f, g))
