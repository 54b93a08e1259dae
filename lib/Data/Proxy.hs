-- | A value that stands for a type.
module Data.Proxy (Proxy (..), asProxyTypeOf) where

import Control.DeepSeq (NFData (..))
import Data.Ix (Ix (..))
import Lazuli.Monad (Alternative (..), MonadPlus, Semigroup (..))

-- | Only 'rnf' evaluates one.
data Proxy a = Proxy deriving (Read, Bounded)

instance Show (Proxy a) where
  showsPrec _ _ = showString "Proxy"

instance Enum (Proxy a) where
  fromEnum _ = 0
  toEnum n = if n == 0 then Proxy else error "Proxy.toEnum: 0 expected"
  enumFrom _ = [Proxy]
  enumFromThen _ _ = [Proxy]
  enumFromTo _ _ = [Proxy]
  enumFromThenTo _ _ _ = [Proxy]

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

asProxyTypeOf :: a -> proxy a -> a
asProxyTypeOf = const
