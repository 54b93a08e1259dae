-- | The type of boxed vectors.
module Lazuli.Vector.Boxed (Vector, MVector) where

import Control.Applicative (Alternative (..))
import Control.DeepSeq (NFData (..))
import Control.Monad (MonadPlus, ap)
import Data.Foldable (Foldable (..))
import qualified Data.Vector.Generic as G
import Lazuli.Read (Read (..), readListPrecDefault)
import Lazuli.Storage (Array, Storage)
import Lazuli.Vector.Slice (Mutable (..))
import qualified Lazuli.Vector.Slice as Any

newtype Vector a = Vector (Pointers a)

-- | src/types/roles.cc lets `coerce` change this one's items.
newtype Pointers a = Pointers (Any.Slice Vector a)

type MVector = Mutable Vector

deriving via Array instance Storage a (Mutable Vector)

instance Any.MVector (Mutable Vector) a where
  {-# INLINE windowOf #-}
  {-# INLINE fromWindow #-}
  windowOf (Mutable window) = window
  fromWindow window = Mutable window

instance Any.Vector Vector a where
  {-# INLINE sliceOf #-}
  {-# INLINE fromSlice #-}
  sliceOf (Vector (Pointers slice)) = slice
  fromSlice slice = Vector (Pointers slice)

instance Eq a => Eq (Vector a) where
  a == b = G.eqBy (==) a b

instance Ord a => Ord (Vector a) where
  compare a b = G.cmpBy compare a b

instance Show a => Show (Vector a) where
  showsPrec _ v = shows (G.toList v)

instance Read a => Read (Vector a) where
  readPrec = G.fromList <$> readPrec
  readListPrec = readListPrecDefault

instance Semigroup (Vector a) where
  (<>) = (G.++)

instance Monoid (Vector a) where
  mempty = G.empty
  mconcat = G.concat

instance NFData a => NFData (Vector a) where
  rnf v = G.foldl' (\_ x -> rnf x) () v

instance Functor Vector where
  fmap = G.map

instance Applicative Vector where
  pure = G.singleton
  (<*>) = ap

instance Monad Vector where
  {-# INLINE (>>=) #-}
  v >>= f = G.concatMap f v

instance MonadFail Vector where
  fail _ = G.empty

instance Alternative Vector where
  empty = G.empty
  (<|>) = (G.++)

instance MonadPlus Vector

instance Foldable Vector where
  foldr = G.foldr
  foldl = G.foldl
  foldr' = G.foldr'
  foldl' = G.foldl'
  foldr1 = G.foldr1
  foldl1 = G.foldl1
  toList = G.toList
  length = G.length
  null = G.null
  elem = G.elem
  maximum = G.maximum
  minimum = G.minimum
  sum = G.sum
  product = G.product

instance Traversable Vector where
  traverse f v = fmap (Any.packList (G.length v)) (traverse f (G.toList v))
  mapM = G.mapM
  sequence = G.sequence
