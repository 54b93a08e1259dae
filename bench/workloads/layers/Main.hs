-- A dynamic programme in layers, each a lazy map whose values sparks force, and which the next layer reads all over.
-- Arguments: states, layers, moves.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import qualified Data.Map as M
import System.Environment (getArgs)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (a, b) = splitAt n xs in a : chunksOf n b

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 12345 in (y `xor` (y `shiftR` 29)) .&. 0x3fffffffffff

main :: IO ()
main = do
  [n, layers, moves] <- map read <$> getArgs
  let next old t = let new = M.mapWithKey (\s _ -> minimum [old M.! (h `mod` n) + h `mod` 1009 | m <- [1 .. moves], let h = mix (s * 4096 + m + t)]) old
                   in sum (M.elems new `using` parListChunk 200 rseq) `seq` new
  print (sum (foldl' next (M.fromList [(s, mix s `mod` 1000) | s <- [0 .. n - 1]]) [1 .. layers]))
