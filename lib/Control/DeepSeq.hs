{-# LANGUAGE BangPatterns #-}

-- | Evaluation of whole structures.
module Control.DeepSeq (NFData (..), deepseq, force, ($!!), (<$!!>), rwhnf) where

import Control.Applicative (Const (..), ZipList (..))
import Data.Monoid
import Data.Ord (Down (..))
import Lazuli.Array (Array, shaped)
import Lazuli.Prim (Word64)
import Lazuli.Real (Ratio (..))
import Lazuli.Storage (Shaped (..))

infixr 0 $!!
infixl 4 <$!!>

class NFData a where
  rnf :: a -> ()

rwhnf :: a -> ()
rwhnf !_ = ()

deepseq :: NFData a => a -> b -> b
{-# INLINE deepseq #-}
deepseq a b = rnf a `seq` b

force :: NFData a => a -> a
{-# INLINE force #-}
force x = x `deepseq` x

($!!) :: NFData a => (a -> b) -> a -> b
f $!! x = x `deepseq` f x

(<$!!>) :: (Monad m, NFData b) => (a -> b) -> m a -> m b
f <$!!> m = m >>= \x -> return $!! f x

instance NFData Int where
  rnf = rwhnf

instance NFData Word where
  rnf = rwhnf

instance NFData Word64 where
  rnf = rwhnf

instance NFData Integer where
  rnf = rwhnf

instance NFData Float where
  rnf = rwhnf

instance NFData Double where
  rnf = rwhnf

instance NFData Char where
  rnf = rwhnf

instance NFData Bool where
  rnf = rwhnf

instance NFData Ordering where
  rnf = rwhnf

instance NFData () where
  rnf = rwhnf

instance NFData All where
  rnf = rwhnf

instance NFData Any where
  rnf = rwhnf

instance NFData (a -> b) where
  rnf = rwhnf

instance NFData a => NFData [a] where
  rnf xs = foldr deepseq () xs

instance NFData a => NFData (Maybe a) where
  rnf m = maybe () rnf m

instance (NFData a, NFData b) => NFData (Either a b) where
  rnf m = either rnf rnf m

instance NFData a => NFData (Ratio a) where
  rnf (n :% d) = n `deepseq` rnf d

instance (NFData i, NFData e) => NFData (Array i e) where
  rnf a = case shaped a of Shaped low high _ _ _ _ _ _ -> (low, high) `deepseq` foldr deepseq () a

instance NFData a => NFData (Const a b) where
  rnf (Const x) = rnf x

instance NFData a => NFData (ZipList a) where
  rnf (ZipList x) = rnf x

instance NFData a => NFData (Down a) where
  rnf (Down x) = rnf x

instance NFData a => NFData (Sum a) where
  rnf (Sum x) = rnf x

instance NFData a => NFData (Product a) where
  rnf (Product x) = rnf x

instance NFData a => NFData (First a) where
  rnf (First x) = rnf x

instance NFData a => NFData (Last a) where
  rnf (Last x) = rnf x

instance NFData a => NFData (Dual a) where
  rnf (Dual x) = rnf x

instance (NFData a, NFData b) => NFData (a, b) where
  rnf (a, b) = a `deepseq` rnf b

instance (NFData a, NFData b, NFData c) => NFData (a, b, c) where
  rnf (a, b, c) = a `deepseq` b `deepseq` rnf c

instance (NFData a, NFData b, NFData c, NFData d) => NFData (a, b, c, d) where
  rnf (a, b, c, d) = a `deepseq` b `deepseq` c `deepseq` rnf d

instance (NFData a, NFData b, NFData c, NFData d, NFData e) => NFData (a, b, c, d, e) where
  rnf (a, b, c, d, e) = a `deepseq` b `deepseq` c `deepseq` d `deepseq` rnf e

instance (NFData a, NFData b, NFData c, NFData d, NFData e, NFData f) => NFData (a, b, c, d, e, f) where
  rnf (a, b, c, d, e, f) = (a, b, c, d) `deepseq` rnf (e, f)

instance
  (NFData a, NFData b, NFData c, NFData d, NFData e, NFData f, NFData g)
  => NFData (a, b, c, d, e, f, g)
  where
  rnf (a, b, c, d, e, f, g) = (a, b, c, d) `deepseq` rnf (e, f, g)

instance
  (NFData a, NFData b, NFData c, NFData d, NFData e, NFData f, NFData g, NFData h)
  => NFData (a, b, c, d, e, f, g, h)
  where
  rnf (a, b, c, d, e, f, g, h) = (a, b, c, d) `deepseq` rnf (e, f, g, h)

instance
  (NFData a, NFData b, NFData c, NFData d, NFData e, NFData f, NFData g, NFData h, NFData i)
  => NFData (a, b, c, d, e, f, g, h, i)
  where
  rnf (a, b, c, d, e, f, g, h, i) = (a, b, c, d) `deepseq` rnf (e, f, g, h, i)
