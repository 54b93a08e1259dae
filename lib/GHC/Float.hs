-- | Conversions between machine numbers.
module GHC.Float
  ( int2Double, int2Float, double2Int, float2Double, double2Float, castDoubleToWord64, castWord64ToDouble
  ) where

import Data.Word (Word64)
import Lazuli.Prim (bitsToDouble, doubleToBits, doubleToInt)

int2Double :: Int -> Double
int2Double = fromIntegral

int2Float :: Int -> Float
int2Float = fromIntegral

double2Int :: Double -> Int
double2Int x = doubleToInt x

float2Double :: Float -> Double
float2Double = realToFrac

double2Float :: Double -> Float
double2Float = realToFrac

-- | The bits of a NaN depend on how it was computed, so all give those of the processor's 0 / 0.
castDoubleToWord64 :: Double -> Word64
castDoubleToWord64 x = if isNaN x then 0xfff8000000000000 else fromIntegral (doubleToBits x)

castWord64ToDouble :: Word64 -> Double
castWord64ToDouble bits = bitsToDouble (fromIntegral bits)
