-- Homometric sets: subsets of a cycle with the same distances. Sparks group their part of a lazy enumeration in lazy maps,
-- which are merged, and a second stage counts the shapes in each group. Arguments: points, size.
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

choose :: Int -> [a] -> [[a]]
choose 0 _ = [[]]
choose k xs = [y : r | y : ys <- tails xs, r <- choose (k - 1) ys]

main :: IO ()
main = do
  [n, k] <- map read <$> getArgs
  let key s = foldl' (\h d -> mix (h + d)) 0 (sort [min (b - a) (n - b + a) | a : r <- tails s, b <- r])
      shape s = minimum [sort [(e * (x - a)) `mod` n | x <- s] | a <- s, e <- [1, -1]]
      part (a, b) = M.fromListWith (M.unionWith (++))
        [(h `mod` 128, M.singleton h [s]) | r <- choose (k - 3) [b + 1 .. n - 1], let s = 0 : a : b : r, let h = key s]
      parts = parMap rseq part [(a, b) | a <- [1 .. n - 1], b <- [a + 1 .. n - 1]]
      shard i = M.unionsWith (++) [M.findWithDefault M.empty i p | p <- parts]
      count i = M.fromListWith (+) [(length (nub (map shape g)), 1 :: Int) | g <- M.elems (shard i)]
  print (M.toList (M.unionsWith (+) (parts `seq` parMap rdeepseq count [0 .. 127])))
