-- Every entry of the tables of asin, acos and atan gives GHC's last bit, as do the ranges outside them.
import Data.Bits
import Data.List (foldl')
import GHC.Float

digest :: (Double -> Double) -> Word
digest f = fromIntegral (foldl' (\h i -> rotateL h 7 * 31 + castDoubleToWord64 (f (i / 2000003))) 0 [1 .. 2000002])

main :: IO ()
main = do
  print (digest asin, digest (\x -> asin (1 - x * x / 32)))
  print (digest acos, digest (acos . negate), digest (\x -> acos (1 - x * x / 32)))
  print (digest atan, digest (atan . recip), digest (\x -> atan (16 + 16 * x)))
  print [f x | f <- [asin, acos, atan], x <- [0, -0, 0.125, 0.96875, 1, -1, 2, 1 / 0, -1 / 0, 0 / 0, 5e-324 :: Double]]
