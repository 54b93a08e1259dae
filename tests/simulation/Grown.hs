-- Every node grows much of a cheap trie, before it meets the one entry that is expensive.
-- Its argument is about how many entries are read first.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import Debug.Trace
import System.Environment

data Trie a = Trie a (Trie a) (Trie a)

trie :: (Int -> a) -> Trie a
trie f = go 1 where go n = Trie (f n) (go (2 * n)) (go (2 * n + 1))

find :: Trie a -> Int -> Trie a
find t 1 = t
find t k = case find t (k `shiftR` 1) of Trie _ l r -> if even k then l else r

total :: Int -> Trie Int -> Int
total 0 _ = 0
total count (Trie x l r) = x + total (count `div` 2) l + total (count `div` 2) r

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [count] <- getArgs
  let hard = 1000000 + read count
      entry k = if k == hard then let v = spin 40000 k in v `pseq` trace "once hard" v else k * k
      memo = trie entry
      early i = spin 2000 (total (20 + i) memo)
      late i =
        let sofar = total (read count + i) memo
         in case sofar `pseq` find memo (hard + min 0 sofar) of
              Trie x _ _ -> x `pseq` x + total (i + x `mod` 2) memo
  print (sum (parMap rseq early [1 .. 40]))
  print (sum (parMap rseq late [1 .. 4]))
