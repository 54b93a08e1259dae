{-# LANGUAGE MagicHash, PatternSynonyms #-}

-- | `IsList`, the functions on lists that only this module has, hints for GHC, which do nothing, and shifts of unboxed words.
module GHC.Exts
  ( sortWith, groupWith, the, build, inline, lazy, oneShot, IsString (..), IsList (..), Down (..), Constraint
  , Int (I#), Word (W#), uncheckedShiftL#, uncheckedShiftRL#
  ) where

import Data.Bits (unsafeShiftL, unsafeShiftR)
import Data.Function (on)
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.Kind (Constraint)
import Data.List (groupBy, sortBy)
import qualified Data.List.NonEmpty as NonEmpty
import qualified Data.Map as Map
import Data.Ord (Down (..), comparing)
import qualified Data.Set as Set
import Data.String (IsString (..))
import Lazuli.IsList
import Lazuli.Prim (lazy)

instance IsList (NonEmpty.NonEmpty a) where
  type Item (NonEmpty.NonEmpty a) = a
  fromList = NonEmpty.fromList
  toList = NonEmpty.toList

instance Ord a => IsList (Set.Set a) where
  type Item (Set.Set a) = a
  fromList = Set.fromList
  toList = Set.toList

instance Ord k => IsList (Map.Map k a) where
  type Item (Map.Map k a) = (k, a)
  fromList = Map.fromList
  toList = Map.toList

instance IsList IntSet.IntSet where
  type Item IntSet.IntSet = Int
  fromList = IntSet.fromList
  toList = IntSet.toList

instance IsList (IntMap.IntMap a) where
  type Item (IntMap.IntMap a) = (Int, a)
  fromList = IntMap.fromList
  toList = IntMap.toList

sortWith :: Ord b => (a -> b) -> [a] -> [a]
sortWith key = sortBy (comparing key)

groupWith :: Ord b => (a -> b) -> [a] -> [[a]]
groupWith key xs = groupBy ((==) `on` key) (sortWith key xs)

the :: Eq a => [a] -> a
the [] = error "GHC.Exts.the: empty list"
the (x : xs) = if all (x ==) xs then x else error "GHC.Exts.the: non-identical list"

-- | It does not fuse: a program's function need not keep the promises in "Lazuli.Base".
build :: (forall b. (a -> b -> b) -> b -> b) -> [a]
build g = g (:) []

oneShot :: (a -> b) -> a -> b
oneShot f = f

inline :: a -> a
inline x = x

-- The optimiser unboxes numbers, so an unboxed one is the number itself.
pattern I# :: Int -> Int
pattern I# x <- !x where I# x = x

pattern W# :: Word -> Word
pattern W# x <- !x where W# x = x

uncheckedShiftL#, uncheckedShiftRL# :: Word -> Int -> Word
uncheckedShiftL# = unsafeShiftL
uncheckedShiftRL# = unsafeShiftR
