-- | The type of unboxed vectors.
module Lazuli.Vector.Unboxed (Vector, MVector) where

import Control.DeepSeq (NFData (..), rwhnf)
import qualified Data.Vector.Generic as G
import Lazuli.Read (Read (..), readListPrecDefault)
import Lazuli.Storage (Storage)
import Lazuli.Vector.Slice (Mutable (..))
import qualified Lazuli.Vector.Slice as Any
import Lazuli.Vector.Unbox

newtype Vector a = Vector (Any.Slice Vector a)

type MVector = Mutable Vector

deriving via Packed instance Unbox a => Storage a (Mutable Vector)

instance Unbox a => Any.MVector (Mutable Vector) a where
  {-# INLINE windowOf #-}
  {-# INLINE fromWindow #-}
  windowOf (Mutable window) = window
  fromWindow window = Mutable window

instance Unbox a => Any.Vector Vector a where
  {-# INLINE sliceOf #-}
  {-# INLINE fromSlice #-}
  sliceOf (Vector slice) = slice
  fromSlice slice = Vector slice

instance (Unbox a, Eq a) => Eq (Vector a) where
  a == b = G.eqBy (==) a b

instance (Unbox a, Ord a) => Ord (Vector a) where
  compare a b = G.cmpBy compare a b

instance (Unbox a, Show a) => Show (Vector a) where
  showsPrec _ v = shows (G.toList v)

instance (Unbox a, Read a) => Read (Vector a) where
  readPrec = G.fromList <$> readPrec
  readListPrec = readListPrecDefault

instance Unbox a => Semigroup (Vector a) where
  (<>) = (G.++)

instance Unbox a => Monoid (Vector a) where
  mempty = G.empty
  mconcat = G.concat

instance NFData (Vector a) where
  rnf = rwhnf

instance NFData (Mutable Vector s a) where
  rnf = rwhnf
