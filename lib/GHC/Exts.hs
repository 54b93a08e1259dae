-- | The functions on lists that only this module has.
module GHC.Exts (sortWith, groupWith, the) where

import Data.Function (on)
import Data.List (groupBy, sortBy)
import Data.Ord (comparing)

sortWith :: Ord b => (a -> b) -> [a] -> [a]
sortWith key = sortBy (comparing key)

groupWith :: Ord b => (a -> b) -> [a] -> [[a]]
groupWith key xs = groupBy ((==) `on` key) (sortWith key xs)

the :: Eq a => [a] -> a
the [] = error "GHC.Exts.the: empty list"
the (x : xs) = if all (x ==) xs then x else error "GHC.Exts.the: non-identical list"
