{-# LANGUAGE BangPatterns #-}
-- Another node makes a lazy stream of rows. `main` walks it, and keeps one early row unread until the end.
import Control.DeepSeq
import Control.Parallel
import Data.List (foldl')

mix :: Int -> Int -> Int
mix a b = (a * 7919 + b * 104729) `mod` 1000000000039

spin :: Int -> Int
spin n = foldl' mix 1 [1 .. n]

row :: Int -> [Int]
row seed = force (map (mix seed) [1000001 .. 1000100])

{-# NOINLINE stream #-}
stream :: Int -> [[Int]]
stream seed = let !first = row seed in first : stream (seed + 1)

{-# NOINLINE begun #-}
begun :: Int -> [[Int]]
begun seed = foldl' (\rows i -> let !next = row i in next : rows) [] [1 .. 300] `before` stream seed
  where before rows rest = go rows rest
        go [] rest = rest
        go (next : rows) rest = go rows (next : rest)

{-# NOINLINE consume #-}
consume :: [[Int]] -> Int
consume (_ : _ : _ : kept : rest) = total `pseq` total + sum kept
  where total = foldl' (\a next -> mix a (sum next)) 0 (take 60000 rest)

main :: IO ()
main = let rows = begun (spin 5000000) in rows `par` (spin 100000000 `pseq` print (consume rows))
