-- A mistake: the search's winner needs `total`, which needs the search. A spark takes `total` to another node. GHC says <<loop>>.
-- In the mode `loser`, only a node that is tried first, and loses, needs `total`.
import Control.Parallel
import Control.Parallel.Search (minimise)
import Data.List (find, foldl')
import System.Environment

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [mode, steps] <- getArgs
  let first test | mode == "minimise" = minimise id test (\n -> [n + 1]) 0
                 | mode == "loser" = minimise abs (\n -> n == 1 || n < 0 && test n) (\n -> if n == 0 then [-5, 1] else []) 0
                 | otherwise = find test [0 ..]
      best = total `par` spin (read steps) 2 `pseq` first (\n -> n >= total)
      total = let k = spin (2 * read steps) 1 in k `pseq` maybe k (+ k) best
  print best
