-- A boxed table of records with lazy fields is built in parallel, and then read by all. Arguments: entries, steps of a walk.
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

data Place = Place { height :: !Int, roads :: [Int], toll :: Int }

main :: IO ()
main = do
  [n, steps] <- map read <$> getArgs
  let place i = let near = take 4 (sort [mix (i * 64 + j) | j <- [0 .. 63]])
                in Place (sum near `mod` 1000) (map (`mod` n) near) (head near `mod` 17)
      table = listArray (0, n - 1) (map place [0 .. n - 1] `using` parListChunk 2000 rseq)
      look :: Int -> Int -> Int
      look 0 i = height (table ! i)
      look d i = toll (table ! i) + minimum (map (look (d - 1)) (roads (table ! i)))
      walk s = foldl' (\i t -> mix (t + s + look 4 i) `mod` n) s [1 .. steps]
  print (sum (map height (elems table)))
  print (sum (parMap rseq walk [0 .. 999]))
