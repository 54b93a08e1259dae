-- Arguments: MODE SIZE WORK. Two leaves, both needed and both finite. Each one's lazy field needs a scratch table of SIZE words for a moment.
import Control.Parallel.Search (minimise)
import Data.Array.Unboxed
import Data.List (find, sortOn)
import System.Environment
slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647
data Node = Node {cost :: Int, feasible :: Bool}
check :: Int -> Int -> Int -> Bool
{-# NOINLINE check #-}
check size work k = let scratch = listArray (0, size) [k ..] :: UArray Int Int in scratch ! (slow work (scratch ! 0) `mod` 2) > 0 && k == 2
main = do
  [mode, size, work] <- getArgs
  let leaves = [Node k (check (read size) (read work) k) | k <- [2, 1]]
      answer | mode == "plain" = find feasible (sortOn cost leaves)
             | otherwise = minimise cost feasible (\n -> if cost n == 0 then leaves else []) (Node 0 False)
  print (fmap cost answer)
