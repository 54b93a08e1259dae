{-# LANGUAGE NoImplicitPrelude #-}

-- | What OverloadedLists stands for.
module Lazuli.IsList where

import Lazuli.Base (id)
import Lazuli.Prim (Int)

class IsList l where
  type Item l
  fromList :: [Item l] -> l
  fromListN :: Int -> [Item l] -> l
  toList :: l -> [Item l]
  fromListN _ = fromList

instance IsList [a] where
  type Item [a] = a
  fromList = id
  toList = id
