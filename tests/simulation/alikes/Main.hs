-- Several things that look alike, alive at once, at equal and at different types. Their values all differ.
-- The arguments are a kind of thing, and the steps that a dear value takes.
module Main (main) where

import Control.DeepSeq
import Control.Parallel.Memo
import Control.Parallel.Search
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as Table
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Map as Map
import Data.Word
import System.Environment (getArgs)

-- Takes time in proportion to its first argument.
stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

digest :: [Int] -> Int
digest = foldl' (\h x -> stir 1 (h + x)) 0

-- Each of eight sparks reads every place of every function, and begins somewhere else.
readAll :: Int -> Int -> [Int -> Int] -> [Int]
readAll dear places fs = parMap rseq reader [0 .. 7]
  where
    count = places * length fs
    reader k = digest (stir dear k : [(fs !! (at `div` places)) (at `mod` places) | i <- [1 .. count], let at = (i + k * count `div` 8) `mod` count])

board :: Int -> (Word64, Word64)
board i = (fromIntegral (i `div` 4), fromIntegral (i `mod` 4))

-- One piece of code, at any type.
same :: Key a => a -> a
{-# NOINLINE same #-}
same = memo id

data Trie a = Trie a (Trie a) (Trie a)

trie :: NFData k => (Int -> k) -> (k -> a) -> Int -> a
{-# NOINLINE trie #-}
trie key f = \i -> case find (i + 1) of Trie x _ _ -> x
  where
    grow n = let k = key (n - 1) in k `deepseq` Trie (f k) (grow (2 * n)) (grow (2 * n + 1))
    top = grow 1
    find 1 = top
    find n = case find (n `div` 2) of Trie _ l r -> if even n then l else r

lazyArray :: Int -> (Int -> a) -> Int -> a
{-# NOINLINE lazyArray #-}
lazyArray size f = (listArray (0, size - 1) (map f [0 ..]) !)

-- Their first columns are two orders, and the rest is the same.
matrix :: Int -> [[Int]]
matrix i = [[place, row, i `div` 2] | (row, place) <- zip [0 ..] order]
  where
    order
      | even i = [15, 13, 6, 12, 2, 0, 5, 10, 9, 11, 14, 4, 7, 3, 8, 1]
      | otherwise = [0, 14, 13, 2, 4, 1, 7, 5, 6, 8, 11, 9, 15, 3, 12, 10]

program :: String -> Int -> [Int]
program "memos" dear = readAll dear 16 [memo (score salt) . board | salt <- [1 .. 3]]
  where score salt (a, b) = stir dear (salt + 8 * fromIntegral (4 * a + b))
program "types" dear =
  readAll dear 16
    [ memo (score 1) . board
    , digest . map fromEnum . memo (show . score 2) . board
    , digest . memo (\b -> [score 3 b, 1]) . board
    , memo (score 4 . board)
    , round . memo (\x -> fromIntegral (score 5 (board (round (x :: Double)))) :: Double) . fromIntegral
    , same
    , fromEnum . (same :: Char -> Char) . toEnum
    , length . (same :: [()] -> [()]) . (`replicate` ()) ]
  where score salt (a, b) = stir dear (salt + 8 * fromIntegral (4 * a + b))
-- Each table is made by another spark.
program "makers" dear = readAll dear 8 (parMap rseq (\salt -> let k = stir dear salt in k `seq` memo (\i -> stir dear (i + k))) [1 .. 4])
program "tries" dear =
  readAll dear 40 $
    [trie matrix (\m -> stir (dear `div` 100) (digest (salt : concat m))) | salt <- [1, 2]]
      ++ [digest . trie matrix (\m -> force (stir (dear `div` 100) salt : concat m)) | salt <- [3, 4]]
-- Their cells differ only in a variable that is too large to spell.
program "arrays" dear =
  readAll dear 300 $
    [lazyArray 300 (cell m) | m <- maps] ++ [digest . map fromEnum . lazyArray 300 (force . show . cell m) | m <- maps]
  where
    maps = [Map.fromList [(k, if k == 200 then salt else k) | k <- [0 .. 400 :: Int]] | salt <- [1, 2]]
    cell m i = stir (dear `div` 300) (i + 1000 * m Map.! 200)
program "tables" dear = parMap rseq (\salt -> total (iterate (turn salt) first !! 3)) [1, 2] ++ map (total . (`turn` first)) [3, 4]
  where
    size = dear `div` 20
    first = Table.fromList [(k, k) | k <- [1 .. size]] :: Table.Table Int Int
    turn salt = Table.regroup (+) (\k v -> [(k, stir 20 (v + salt)), (7 * k `mod` size, salt)])
    total = Table.reduce (+) 0 (\k v -> stir 1 (k * v))
program "searches" dear = parMap rseq least [1 .. 4]
  where
    least salt = maybe 0 (\(_, cost, x) -> cost + x) (minimise (\(_, cost, _) -> cost) (\(depth, _, _) -> depth == 7) below (0 :: Int, 0, salt))
      where below (depth, cost, x) = [(depth + 1, cost + 10 * salt + y `mod` 30, y) | j <- [1, 2], let y = stir (dear `div` 10) (3 * x + j)]
program name _ = error ("no program " ++ name)

main :: IO ()
main = do
  [name, dear] <- getArgs
  print (program name (read dear))
