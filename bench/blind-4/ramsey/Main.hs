-- Counts the graphs with no clique of s vertices and no independent set of t, up to isomorphism, one order at a time.
-- usage: ramsey S T LARGEST_ORDER
module Main (main) where

import Control.Parallel (par, pseq)
import Data.Array.Unboxed
import Data.Bits
import Data.Function (on)
import Data.List (delete, foldl', groupBy, sortOn)
import qualified Data.Map.Strict as Map
import Data.Set (Set)
import qualified Data.Set as Set
import System.Environment (getArgs)

-- The neighbours of each vertex, as bits.
type Graph = UArray Int Int

-- For each vertex from the last to the first, its edges to earlier ones.
type Code = Integer

decode :: Int -> Code -> Graph
decode n code = accumArray (.|.) 0 (0, n - 1) (concat [[(u, bit v), (v, bit u)] | (k, (u, v)) <- zip [0 ..] pairs, testBit code k])
  where
    pairs = [(u, v) | v <- [0 .. n - 1], u <- [0 .. v - 1]]

encode :: Graph -> [Int] -> Code
encode g = go 0 . reverse
  where
    go code [] = code
    go code (v : earlier) = go (code `shiftL` length earlier .|. toInteger (foldl' (edge v) 0 earlier)) earlier
    edge v row u = 2 * row + (g ! v `shiftR` u .&. 1)

-- Splits the cells until all the vertices of one have equally many neighbours in each.
refine :: Graph -> [[Int]] -> [[Int]]
refine g cells
  | length finer == length cells = cells
  | otherwise = refine g finer
  where
    masks = map (foldl' setBit 0) cells
    signature v = foldl' (\h mask -> 31 * h + popCount (g ! v .&. mask)) 0 masks
    split [v] = [[v]]
    split cell = map (map snd) (groupBy ((==) `on` fst) (sortOn fst [(signature v, v) | v <- cell]))
    finer = concatMap split cells

canonical :: Graph -> Code
canonical g = go [indices g]
  where
    go cells = case span (null . tail) (refine g cells) of
      (single, []) -> encode g (concat single)
      (single, cell : rest) -> minimum [go (single ++ [v] : delete v cell : rest) | v <- cell]

hasClique :: Graph -> Int -> Int -> Bool
hasClique g size within
  | size == 0 = True
  | popCount within < size = False
  | otherwise = hasClique g (size - 1) (rest .&. g ! v) || hasClique g size rest
  where
    v = countTrailingZeros within
    rest = clearBit within v

-- Every graph arises by adding a vertex of the greatest degree.
extensions :: Int -> Int -> Int -> Graph -> [Graph]
extensions s t n g = filter lastIsGreatest (map attach (choose 0 0 0))
  where
    opposite = amap complement g
    choose v inside outside
      | v == n = [inside]
      | otherwise =
          [set | not (hasClique g (s - 2) (inside .&. g ! v)), set <- choose (v + 1) (setBit inside v) outside]
            ++ [set | not (hasClique opposite (t - 2) (outside .&. opposite ! v)), set <- choose (v + 1) inside (setBit outside v)]
    attach :: Int -> Graph
    attach set = listArray (0, n) ([if testBit set v then setBit row n else row | (v, row) <- assocs g] ++ [set])
    lastIsGreatest :: Graph -> Bool
    lastIsGreatest h = all ((<= popCount (h ! n)) . popCount) (elems h)

grow :: Int -> Int -> Set Code -> Int -> Set Code
grow s t graphs n
  | Set.size graphs <= 200 = Set.fromList [canonical h | code <- Set.toList graphs, h <- extensions s t n (decode n code)]
  | otherwise = left `par` (right `pseq` Set.union left right)
  where
    (low, high) = Set.splitAt (Set.size graphs `div` 2) graphs
    left = grow s t low n
    right = grow s t high n

main :: IO ()
main = do
  [s, t, largest] <- map read <$> getArgs
  let levels = takeWhile (not . Set.null) (scanl (grow s t) (Set.singleton 0) [1 .. largest - 1])
  putStrLn ("graphs by order " ++ show (map Set.size levels))
  putStrLn ("the largest by edges " ++ show (Map.toList (Map.fromListWith (+) [(popCount code, 1 :: Int) | code <- Set.toList (last levels)])))
