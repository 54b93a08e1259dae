module Noise (noise) where

import Data.Bits (shiftR, xor)

-- | A pseudo-random number below the limit.
noise :: Int -> Int -> Int
{-# INLINE noise #-}
noise limit i = let x = i * 0x2545f4914f6cdd1d in shiftR (xor x (shiftR x 29) * 0x1b873593cc9e2d51) 20 `mod` limit
