-- | Mutable arrays in ST.
module Data.Array.ST (STArray, STUArray, runSTArray, runSTUArray, module Data.Array.MArray) where

import Data.Array.MArray
import Lazuli.Mutable (STArray, STUArray, runSTArray, runSTUArray)
