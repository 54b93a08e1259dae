-- | What the lazy and the strict tactics for merging maps share.
module Lazuli.Merge where

import Data.Functor.Identity
import Data.Map (Map)
import qualified Data.Map as Map

newtype WhenMissing f k x y = WhenMissing (Map k x -> f (Map k y))

newtype WhenMatched f k x y z = WhenMatched (k -> x -> y -> f (Maybe z))

type SimpleWhenMissing = WhenMissing Identity

type SimpleWhenMatched = WhenMatched Identity

merge ::
  Ord k =>
  SimpleWhenMissing k a c -> SimpleWhenMissing k b c -> SimpleWhenMatched k a b c -> Map k a -> Map k b -> Map k c
{-# INLINE merge #-}
merge (WhenMissing first) (WhenMissing second) (WhenMatched both) =
  Map.mergeWithKey (\key x y -> runIdentity (both key x y)) (runIdentity . first) (runIdentity . second)

missing :: Applicative f => (Map k x -> Map k y) -> WhenMissing f k x y
missing change = WhenMissing (\part -> pure $! change part)

dropMissing :: Applicative f => WhenMissing f k x y
dropMissing = missing (const Map.empty)

preserveMissing :: Applicative f => WhenMissing f k x x
preserveMissing = missing id

filterMissing :: Applicative f => (k -> x -> Bool) -> WhenMissing f k x x
filterMissing keep = missing (Map.filterWithKey keep)
