-- Shifts and exponents at the ends of their range. The counts are read, so that GHC folds none of them away.
import Data.Bits
import Data.Int
import Data.Word

counts :: [Int]
{-# NOINLINE counts #-}
counts = map read (words "-9223372036854775808 -9223372036854775807 -4294967296 -2147483713 -2147483648 -65 -64 -7 0 7")
  ++ map read (words "64 65 2147483582 2147483583 2147483648 4294967296 9223372036854775807")

shifts :: (Bits a, Show a) => [a] -> IO ()
shifts xs = print [shift x count | x <- xs, count <- counts]

main :: IO ()
main = do
  shifts [5, -5 :: Int]
  shifts [5, -5 :: Int8]
  shifts [5, minBound :: Int32]
  shifts [5, -5 :: Int64]
  shifts [5, maxBound :: Word]
  shifts [5, 200 :: Word8]
  shifts [5, maxBound :: Word32]
  shifts [5, maxBound :: Word64]
  let mantissas = [0, 1, -3, 2 ^ 62, 2 ^ 63, 2 ^ 64 + 1, -2 ^ 64, -2 ^ 200]
  print [encodeFloat m e :: Double | m <- mantissas, e <- counts]
  print [encodeFloat m e :: Float | m <- mantissas, e <- counts]
