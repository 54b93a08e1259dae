-- | The functions on lists that only this module has, and hints for GHC, which do nothing.
module GHC.Exts (sortWith, groupWith, the, build, inline, IsString (..)) where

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
