-- Held and Karp's table as one lazy array, which sparks force by the size of the subset. Argument: towns.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import System.Environment (getArgs)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (a, b) = splitAt n xs in a : chunksOf n b

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 12345 in (y `xor` (y `shiftR` 29)) .&. 0x3fffffffffff

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let table = listArray (0, bit n - 1) (map best [0 ..]) :: Array Int (Int, [Int])
      members s = filter (testBit s) [0 .. n - 1]
      best :: Int -> (Int, [Int])
      best 0 = (0, [])
      best s = minimum [ (c + sum [mix (v * 64 + u) `mod` 100 * (i + 1) | (i, u) <- zip [0 ..] order], v : order)
                       | v <- members s, let (c, order) = table ! clearBit s v ]
      level k = sum ([fst (table ! s) | s <- [0 .. bit n - 1], popCount s == k] `using` parListChunk 500 rseq)
  print (foldl' (+) 0 (map level [1 .. n]))
  print (table ! (bit n - 1))
