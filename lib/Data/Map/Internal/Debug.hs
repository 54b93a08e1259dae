-- | Pictures of a map's tree.
module Data.Map.Internal.Debug (showTree, showTreeWith, valid) where

import Data.Map (Map, findMin, size, splitRoot, valid)
import Lazuli.Drawing

showTree :: (Show k, Show a) => Map k a -> String
showTree = showTreeWith (\key x -> show key ++ ":=" ++ show x) True False

showTreeWith :: (k -> a -> String) -> Bool -> Bool -> Map k a -> String
showTreeWith label hangs isWide = draw hangs isWide . shape
  where
    shape m = case splitRoot m of
      [lower, root, higher]
        | size m == 1 -> Leaf text
        | otherwise -> Fork text (shape lower) (shape higher)
        where text = uncurry label (findMin root)
      _ -> Empty
