-- | What the lazy and the strict tactics for merging maps share.
module Lazuli.Merge where

import qualified Control.Category as Category
import Control.Monad (ap)
import Data.Functor.Identity
import Data.Map (Map)
import qualified Data.Map as Map
import Data.Maybe (listToMaybe)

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

-- The instances combine tactics key by key. A key that one of them drops is dropped.

byKey :: Applicative f => (k -> x -> f (Maybe y)) -> WhenMissing f k x y
byKey = WhenMissing . Map.traverseMaybeWithKey

atKey :: Functor f => WhenMissing f k x y -> k -> x -> f (Maybe y)
atKey (WhenMissing change) key x = listToMaybe . Map.elems <$> change (Map.singleton key x)

andThen :: Monad f => f (Maybe a) -> (a -> f (Maybe b)) -> f (Maybe b)
andThen first next = first >>= maybe (pure Nothing) next

instance Monad f => Functor (WhenMissing f k x) where
  fmap f (WhenMissing change) = WhenMissing (\part -> change part >>= \changed -> pure $! fmap f changed)

instance Monad f => Applicative (WhenMissing f k x) where
  pure y = missing (y <$)
  (<*>) = ap

instance Monad f => Monad (WhenMissing f k x) where
  tactic >>= next = byKey (\key x -> atKey tactic key x `andThen` \y -> atKey (next y) key x)

instance Monad f => Category.Category (WhenMissing f k) where
  id = preserveMissing
  second . first = byKey (\key x -> atKey first key x `andThen` atKey second key)

instance Functor f => Functor (WhenMatched f k x y) where
  fmap f (WhenMatched both) = WhenMatched (\key x y -> fmap f <$> both key x y)

instance Monad f => Applicative (WhenMatched f k x y) where
  pure z = WhenMatched (\_ _ _ -> pure (Just z))
  (<*>) = ap

instance Monad f => Monad (WhenMatched f k x y) where
  WhenMatched both >>= next =
    WhenMatched (\key x y -> both key x y `andThen` \z -> case next z of WhenMatched later -> later key x y)

instance Monad f => Category.Category (WhenMatched f k x) where
  id = WhenMatched (\_ _ y -> pure (Just y))
  WhenMatched second . WhenMatched first = WhenMatched (\key x y -> first key x y `andThen` second key x)
