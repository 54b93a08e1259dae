import Data.Bits
import Data.Int
import Data.Ix
import Data.Word
import Text.Printf

try :: (Integral a, Bounded a, FiniteBits a, Show a, Read a, Ix a, PrintfArg a) => a -> IO ()
try unit = do
  let xs = [minBound, minBound + 1, -7, -1, 0, unit, 100, maxBound - 1, maxBound]
      digest = foldl (\h x -> (h * 31 + toInteger x) `mod` 1000000007) 0
  print (xs, read "300" `asTypeOf` unit, showsPrec 7 (-unit) "", finiteBitSize unit, isSigned unit)
  print [digest [op a b | a <- xs, b <- xs] | op <- [(+), (-), (*), (.&.), (.|.), xor, min, gcd]]
  print [digest [op a b | a <- tail xs, b <- xs, b /= 0] | op <- [quot, rem, div, mod]]
  print [digest (map op xs) | op <- [negate, abs, signum, complement, fromIntegral . (* 1000003) . toInteger]]
  print [digest [op a n | a <- xs, n <- [0, 1, 7, 8, 15, 31, 32, 70]] | op <- [shiftL, shiftR, rotateL, rotateR, setBit]]
  print ([map op xs | op <- [popCount, countLeadingZeros, countTrailingZeros]], [testBit a 40 | a <- xs])
  print ([maxBound - 2 * unit ..], [5, 3 .. 0 * unit], succ unit, index (1, 9) (4 * unit), map realToFrac xs :: [Double])
  printf "%d %x %u\n" (-unit) (-unit) (-unit)

main :: IO ()
main = do
  try (1 :: Int8) >> try (1 :: Int16) >> try (1 :: Int32) >> try (1 :: Int64)
  try (1 :: Word8) >> try (1 :: Word16) >> try (1 :: Word32)
  print (byteSwap16 0x1234, byteSwap32 0x12345678, bitReverse8 3, bitReverse16 3, bitReverse32 3)
