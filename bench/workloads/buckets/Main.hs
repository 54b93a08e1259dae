-- Levels of a search that shards exchange, in lazy maps of lists, with the number of ways to each state. Arguments: states, levels.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import qualified Data.IntMap as IM
import qualified Data.Map as M
import System.Environment (getArgs)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (a, b) = splitAt n xs in a : chunksOf n b

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 12345 in (y `xor` (y `shiftR` 29)) .&. 0x3fffffffffff

main :: IO ()
main = do
  [n, levels] <- map read <$> getArgs
  let moves s = [minimum [mix (s * 512 + m * 128 + r) `mod` n + r `div` 200 | r <- [0 .. 127]] * 127 `mod` n + mix (s + m) `mod` 127 | m <- [0 .. 3]]
      send shard = IM.fromListWith (++) [(mix t `mod` 128, [(t, ways `mod` 1000003)]) | (s, ways) <- M.toList shard, t <- moves s]
      step shards = let out = parMap rseq send shards
                    in out `seq` parMap rseq (\i -> M.fromListWith (+) (concatMap (IM.findWithDefault [] i) out)) [0 .. 127]
      start = [M.fromList [(s * 128 + i, 1 :: Int) | s <- [0 .. 500]] | i <- [0 .. 127]]
      all' = take (levels + 1) (iterate step start)
  mapM_ (print . sum . map M.size) all'
  print (sum (map sum (last all')))
