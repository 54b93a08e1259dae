-- Every node grows a cheap trie, in which one entry is expensive and has a code of its own. Each late spark finds that
-- entry before it needs it. With "passed", it first makes sparks that hold the entry and never read it, so its node
-- gives the entry an address.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import Debug.Trace
import System.Environment

data Trie = Trie [Int] Trie Trie

find :: Trie -> Int -> Trie
find t 1 = t
find t k = case find t (k `shiftR` 1) of Trie _ l r -> if even k then l else r

total :: Int -> Trie -> Int
total 0 _ = 0
total count (Trie x l r) = sum x + total (count `div` 2) l + total (count `div` 2) r

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

entry :: Int -> Int -> [Int]
entry hard k = if k == hard then [let v = spin 200000 k in v `pseq` trace "once hard" v] else []
{-# NOINLINE entry #-}

main :: IO ()
main = do
  [way] <- getArgs
  let hard = 1000000 + length way
      grow k = Trie (entry hard k) (grow (2 * k)) (grow (2 * k + 1))
      memo = grow 1
      early i = spin 2000 (total (400 + i) memo)
      hold x i = let w = spin 10000 i in if w < 0 then x else w
      late i = case find memo (hard + min 0 (total (20000 + i) memo)) of
        Trie [x] _ _ -> let others = if way == "passed" then sum (parMap rseq (hold x) [1 .. 12]) else 0 in others `pseq` x + others
  print (total 8 memo)  -- A tree that is begun before any spark has no recipe.
  print (sum (parMap rseq early [1 .. 40]))
  print (sum (parMap rseq late [1 .. 3]))
