{-# LANGUAGE BangPatterns #-}
-- A lazy table of some kind: each entry takes some work to choose one of ten shared plans. Sparks read the table.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Map as M
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

data Trie a = Trie a (Trie a) (Trie a)

tabulate :: String -> Int -> Array Int [Int] -> Int -> [Int]
{-# NOINLINE tabulate #-}
tabulate kind n plans = case kind of
  "array" -> let a = listArray (1, n) (map choose [1 .. n]) in a `seq` (a !)
  "map" -> let m = M.fromList [(i, choose i) | i <- [1 .. n]] in m `seq` (m M.!)
  _ -> \k -> case find k of Trie plan _ _ -> plan
  where
    choose i = plans ! (spin 70000 i `mod` 10)
    root = grow 1
    grow !k = Trie (choose k) (grow (2 * k)) (grow (2 * k + 1))
    find 1 = root
    find k = case find (k `shiftR` 1) of Trie _ left right -> if even k then left else right

main :: IO ()
main = do
  [kind, size] <- getArgs
  let n = read size
      plans = listArray (0, 9) [[p + j | j <- [1 .. 400]] | p <- [0 .. 9]]
      best = tabulate kind n plans
  print (sum (map sum (elems plans)))
  print (best `pseq` sum ([head (best i) | i <- [1 .. n]] `using` parListChunk 100 rseq))
  print (sum [last (best i) | i <- [1 .. n]])
