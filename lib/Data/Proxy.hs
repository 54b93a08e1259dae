-- | A value that stands for a type.
module Data.Proxy (Proxy (..)) where

import Control.DeepSeq (NFData (..))
import Data.Ix (Ix (..))
import Lazuli.Monad (Alternative (..), MonadPlus, Semigroup (..))

-- | Only 'show' and 'rnf' evaluate one.
data Proxy a = Proxy deriving (Show, Read, Enum, Bounded)

instance Eq (Proxy a) where
  _ == _ = True

instance Ord (Proxy a) where
  compare _ _ = EQ

instance Functor Proxy where
  fmap _ _ = Proxy

instance Foldable Proxy where
  foldMap _ _ = mempty

instance Traversable Proxy where
  traverse _ _ = pure Proxy

instance Ix (Proxy a) where
  range _ = [Proxy]
  index _ _ = 0
  inRange _ _ = True

instance Semigroup (Proxy a) where
  _ <> _ = Proxy
  stimes _ _ = Proxy

instance Monoid (Proxy a) where
  mempty = Proxy
  mconcat _ = Proxy

instance Applicative Proxy where
  pure _ = Proxy
  _ <*> _ = Proxy

instance Monad Proxy where
  _ >>= _ = Proxy

instance Alternative Proxy where
  empty = Proxy
  _ <|> _ = Proxy

instance MonadPlus Proxy

instance NFData (Proxy a) where
  rnf Proxy = ()
