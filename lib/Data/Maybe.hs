-- | Optional values.
module Data.Maybe
  ( Maybe (..), maybe, isJust, isNothing, fromJust, fromMaybe, listToMaybe, maybeToList, catMaybes, mapMaybe
  ) where

import Lazuli.Base (Located, build)
import Lazuli.Stack (HasCallStack)

isJust, isNothing :: Maybe a -> Bool
isJust m = maybe False (const True) m
isNothing m = not (isJust m)

fromJust :: (Located, HasCallStack) => Maybe a -> a
{-# INLINE fromJust #-}
fromJust m = fromMaybe (error "Maybe.fromJust: Nothing") m

fromMaybe :: a -> Maybe a -> a
{-# INLINE fromMaybe #-}
fromMaybe absent m = maybe absent id m

listToMaybe :: [a] -> Maybe a
{-# INLINE listToMaybe #-}
listToMaybe xs = foldr (\x _ -> Just x) Nothing xs

maybeToList :: Maybe a -> [a]
{-# INLINE maybeToList #-}
maybeToList m = build (\cons nil -> maybe nil (\x -> cons x nil) m)

catMaybes :: [Maybe a] -> [a]
{-# INLINE catMaybes #-}
catMaybes ms = mapMaybe id ms

mapMaybe :: (a -> Maybe b) -> [a] -> [b]
{-# INLINE mapMaybe #-}
mapMaybe f xs = build (\cons nil -> foldr (\x rest -> case f x of Just y -> cons y rest; Nothing -> rest) nil xs)
