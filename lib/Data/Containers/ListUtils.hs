{-# LANGUAGE BangPatterns #-}

-- | Removing repeats from a list in n log n time. The first of each is kept, and the result is lazy.
module Data.Containers.ListUtils (nubOrd, nubOrdOn, nubInt, nubIntOn) where

import qualified Data.IntSet as IntSet
import qualified Data.Set as Set
import Lazuli.Base (build, oneShot)

nubOrd :: Ord a => [a] -> [a]
{-# INLINE nubOrd #-}
nubOrd = nubOrdOn id

nubOrdOn :: Ord b => (a -> b) -> [a] -> [a]
{-# INLINE nubOrdOn #-}
nubOrdOn key xs = unseen Set.member Set.insert Set.empty key xs

nubInt :: [Int] -> [Int]
{-# INLINE nubInt #-}
nubInt = nubIntOn id

nubIntOn :: (a -> Int) -> [a] -> [a]
{-# INLINE nubIntOn #-}
nubIntOn key xs = unseen IntSet.member IntSet.insert IntSet.empty key xs

unseen :: (k -> set -> Bool) -> (k -> set -> set) -> set -> (a -> k) -> [a] -> [a]
{-# INLINE unseen #-}
unseen member insert none key xs = build $ \cons nil ->
  let step x rest = oneShot $ \seen ->
        let !k = key x in if member k seen then rest seen else cons x (rest (insert k seen))
   in foldr step (const nil) xs none
