-- | A dynamic programme over the subsets of N things, without sparks. At N = 22 it holds about 105 MB.
-- Arguments: N SEED.
module Main (main) where

import Data.Array
import Data.Bits
import System.Environment (getArgs)

main :: IO ()
main = do
  [n, seed] <- map read <$> getArgs
  let full = bit n - 1 :: Int
      table = listArray (0, full) (map cost [0 .. full])
      cost 0 = 0
      cost s = minimum [table ! clearBit s i + (i * seed + s) `mod` 101 | i <- [0 .. n - 1], testBit s i]
  print (table ! full)
