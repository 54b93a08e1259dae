-- Counts self-avoiding walks in a lazy tree that is searched once. Arguments: LENGTH DEPTH (of the sparks).
import Control.Parallel.Strategies
import System.Environment

data Tree = Node [(Int, Int)] [Tree]

walks :: [(Int, Int)] -> Tree
walks path@((x, y) : _) = Node path [walks (p : path) | p <- [(x + 1, y), (x, y + 1), (x - 1, y), (x, y - 1)], p `notElem` path]

count :: Int -> Int -> Tree -> Int
count 0 _ _ = 1
count n depth (Node _ kids)
  | depth > 0 = sum (parMap rseq (count (n - 1) (depth - 1)) kids)
  | otherwise = sum (map (count (n - 1) 0) kids)

main :: IO ()
main = do
  [n, depth] <- map read <$> getArgs
  print (count n depth (walks [(0, 0)]))
