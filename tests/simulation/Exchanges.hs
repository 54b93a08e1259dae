-- Tables that are hard on mail and memory. Arguments: MODE N.
--   sparked  two sparks each regroup a table, with N steps for each entry
--   widened  likewise, into a table of many more shards
--   hot      one key has a 25th of the pairs, of which there are 100 for each of N entries
--   merged   a regroup of a table is merged back into it N times
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as T
import Data.Bits
import Data.List (foldl')
import System.Environment

mix :: Int -> Int -> Int
{-# NOINLINE mix #-}
mix a b = let y = (a * 1000003 + b) * 0x2545f4914f6cdd1d in (y `xor` (y `shiftR` 29)) .&. maxBound

numbers :: Int -> Int -> T.Table Int Int
numbers n v = T.fromList [(k, v) | k <- [0 .. n - 1]]

main :: IO ()
main = do
  [mode, argument] <- getArgs
  let n = read argument
      inSparks f = print (parMap rseq (T.reduce (+) 0 mix . T.regroup (+) f . numbers 20000) [1, 2])
      key h = if h `mod` 25 == 0 then 0 else h `div` 25 `mod` 1000000
      merge t _ = T.unionWith xor t (T.regroup xor (\k v -> [(mix k v `mod` 100000, mix v k)]) t)
  case mode of
    "sparked" -> inSparks (\k v -> [(foldl' mix k [1 .. n] `mod` 50000, v)])
    "widened" -> inSparks (\k v -> [(mix k i `mod` 1000000, v) | i <- [1 .. n]])
    "hot" -> print (T.lookup 0 (T.regroup (+) (\k v -> [(key (mix k i), v) | i <- [1 .. 100]]) (numbers n 1)))
    _ -> print (T.reduce (+) 0 mix (foldl' merge (numbers 100000 1) [1 .. n]))
