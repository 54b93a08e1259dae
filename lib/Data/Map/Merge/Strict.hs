-- | Merging two maps, with a tactic for the keys that each lacks and one for those that they share.
module Data.Map.Merge.Strict
  ( merge, SimpleWhenMissing, SimpleWhenMatched, WhenMissing, WhenMatched
  , dropMissing, preserveMissing, filterMissing, mapMissing, mapMaybeMissing, zipWithMatched, zipWithMaybeMatched
  ) where

import qualified Data.Map.Strict as Map
import Lazuli.Merge

mapMissing :: Applicative f => (k -> x -> y) -> WhenMissing f k x y
mapMissing f = missing (Map.mapWithKey f)

mapMaybeMissing :: Applicative f => (k -> x -> Maybe y) -> WhenMissing f k x y
mapMaybeMissing f = missing (Map.mapMaybeWithKey f)

zipWithMatched :: Applicative f => (k -> x -> y -> z) -> WhenMatched f k x y z
zipWithMatched f = zipWithMaybeMatched (\key x y -> Just (f key x y))

zipWithMaybeMatched :: Applicative f => (k -> x -> y -> Maybe z) -> WhenMatched f k x y z
zipWithMaybeMatched f = WhenMatched (\key x y -> pure $! (Just $!) =<< f key x y)
