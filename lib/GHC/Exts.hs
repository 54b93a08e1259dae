{-# LANGUAGE MagicHash, PatternSynonyms #-}

-- | The functions on lists that only this module has, hints for GHC, which do nothing, and shifts of unboxed words.
module GHC.Exts
  ( sortWith, groupWith, the, build, inline, IsString (..)
  , Int (I#), Word (W#), uncheckedShiftL#, uncheckedShiftRL#
  ) where

import Data.Bits (unsafeShiftL, unsafeShiftR)
import Data.Function (on)
import Data.List (groupBy, sortBy)
import Data.Ord (comparing)
import Data.String (IsString (..))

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
