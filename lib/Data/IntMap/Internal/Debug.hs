-- | Pictures of the tree that GHC's library would have for a map.
module Data.IntMap.Internal.Debug (showTree, showTreeWith) where

import Data.Bits
import Data.IntMap (IntMap, toList)
import Data.List (partition)
import Lazuli.Drawing

showTree :: Show a => IntMap a -> String
showTree = showTreeWith True False

showTreeWith :: Show a => Bool -> Bool -> IntMap a -> String
showTreeWith hangs isWide = draw hangs isWide . shape . toList
  where
    shape [] = Empty
    shape [(key, x)] = Leaf (' ' : show key ++ ":=" ++ show x)
    shape entries@((first, _) : _) = Fork "*" (shape clear) (shape set)
      where
        highest = 63 - countLeadingZeros (foldr (\(key, _) -> (xor first key .|.)) 0 entries)
        (set, clear) = partition ((`testBit` highest) . fst) entries
