-- A lazy array whose first cells are cheap, and whose last take many milliseconds. Arguments: CELLS SCALE.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import System.Environment (getArgs)

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

main :: IO ()
main = do
  [n, scale] <- map read <$> getArgs
  let table = listArray (0, n) (map cell [0 .. n]) :: Array Int Int
      cell 0 = 1
      cell i = foldl' mix (table ! (i `div` 2) + table ! (i * 7 `div` 8)) [1 .. if 2 * i < n then 100 else scale * (2 * i - n)]
  print (foldl' mix 1 (map (table !) [0 .. n] `using` parListChunk 4 rseq))
