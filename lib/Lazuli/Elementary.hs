{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | What the elementary functions share. Their operations are exactly rounded, so every machine gives the same bits.
--
-- GHC's are those of the C library, which are not always the nearest number. To have GHC's last bit, ours round at the
-- steps of the GNU C library 2.36 on a processor with fused multiplication. So no sum in them may be regrouped.
module Lazuli.Elementary where

import Lazuli.Base
import Lazuli.Float ()
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Real

infinity, notANumber :: Double
{-# INLINE infinity #-}
infinity = bitsToDouble 0x7ff0000000000000
notANumber = negate (bitsToDouble 0x7ff8000000000000)

-- | Extends a function of positive numbers that is the identity, to the last bit, near zero.
oddFunction :: (Ord a, Fractional a) => (a -> a) -> a -> a
{-# INLINE oddFunction #-}
oddFunction f x
  | abs x >= 3.725290298461914e-9 = let y = f (abs x) in if x < 0 then negate y else y
  | otherwise = x

-- | For a magnitude below 2^51.
nearestWhole :: Double -> Double
{-# INLINE nearestWhole #-}
nearestWhole x = (x + 6755399441055744) - 6755399441055744

-- | The positive Double that is so many further up.
lastPlaces :: Int -> Double -> Double
lastPlaces count x = bitsToDouble (doubleToBits x + count)

-- | A function's values from 0 to one below a count, all evaluated.
tabulate :: Int -> (Double -> a) -> Items a
tabulate count f = tabulateWith count (replicate count ()) (\j _ -> f j)

-- | The same for a function that also takes an item from a list of that length.
tabulateWith :: Int -> [b] -> (Double -> b -> a) -> Items a
tabulateWith count list f = let !blank = newItems count (f 0 (head list)) in fill 0 list blank
  where
    fill !_ [] !items = items
    fill i (x : later) items = let !value = f (intToDouble i) x in fill (i + 1) later $! writeItem items i value
