-- Sorts random patterns into apparent Wilf classes within the permutations that
-- avoid 1324. The class is one lazy generating tree, in which a child inserts a
-- new maximum; each pattern counts, by length, the part of it that avoids it too.
-- Arguments: longest permutation, pattern length, number of patterns, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import qualified Data.IntMap.Strict as IM
import qualified Data.Map.Strict as M

-- | What lies left and right of the maximum, and the children.
data Tree = Node [Int] [Int] [Tree]

-- | A pattern's entries below its maximum, and how many of them precede it.
data Pattern = Pattern [Int] Int

compile :: [Int] -> Pattern
compile p = Pattern (delete top p) (length (takeWhile (/= top) p))
  where top = maximum p

-- | Is there an occurrence that uses the maximum between left and right?
occurs :: Pattern -> [Int] -> [Int] -> Bool
occurs (Pattern entries before) left right = go before entries [] left
  where
    go :: Int -> [Int] -> [(Int, Int)] -> [Int] -> Bool
    go _ [] _ _ = True
    go 0 ps chosen _ = go (-1) ps chosen right
    go _ _ _ [] = False
    go k (p : ps) chosen (x : xs) =
      (all (\(q, y) -> (q < p) == (y < x)) chosen && go (k - 1) ps ((p, x) : chosen) xs)
        || go k (p : ps) chosen xs

avoiders :: Pattern -> Int -> Tree
avoiders basis limit = grow 1 [] []
  where
    grow n l r = Node l r
      [ grow (n + 1) a b | n < limit, i <- [0 .. n], let (a, b) = splitAt i whole, not (occurs basis a b) ]
      where whole = l ++ n : r

census :: Tree -> Pattern -> [Int]
census tree p = IM.elems (go 1 IM.empty tree)
  where
    go n counts (Node l r kids)
      | occurs p l r = counts
      | otherwise = foldl' (go (n + 1)) (IM.insertWith (+) n 1 counts) kids

main :: IO ()
main = do
  [limit, len, count, seed] <- map read <$> getArgs
  let tree = avoiders (compile [1, 3, 2, 4]) limit
      patterns = nub [sortOn (rand (rand seed i)) [1 .. len] | i <- [1 .. count]]
      sequences = parMap rdeepseq (census tree . compile) patterns
      classes = M.fromListWith (+) [(s, 1 :: Int) | s <- sequences]
  print (length patterns, M.size classes, sum (map sum sequences))
  print (M.findMin classes)
  print (M.findMax classes)

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
