-- Classes of permutations by their patterns. One lazy enumeration is cut into chunks, main groups the signatures in a lazy map,
-- and a second stage compares the members of each group. Argument: length.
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

perms :: [Int] -> [[Int]]
perms [] = [[]]
perms xs = [x : r | x <- xs, r <- perms (delete x xs)]

profile :: Int -> [Int] -> Int
profile k p = sum [mix (foldl' (\h b -> 2 * h + fromEnum b) 1 [a < b | a : r <- tails s, b <- r]) | s <- choose k p]
  where choose 0 _ = [[]]
        choose j xs = [y : r | y : ys <- tails xs, r <- choose (j - 1 :: Int) ys]

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let signed = [(profile 3 p, p) | p <- perms [1 .. n]] `using` parListChunk 1000 (evalTuple2 rseq r0)
      groups = M.fromListWith (++) [(s, [p]) | (s, p) <- signed]
      finer g = length (group (sort [profile 4 p + profile 5 p | p <- g]))
  print (M.size groups)
  print (sum (parMap rseq (sum . map finer) (chunksOf 100 (M.elems groups))))
