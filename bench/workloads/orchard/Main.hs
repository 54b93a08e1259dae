-- Finds every row (a line through at least so many trees) in an orchard planted
-- at random lattice points. Each tree lists the rows that begin at it; the lists
-- are merged, longest rows first, to choose rows greedily with no tree in common.
-- Arguments: side of the field, trees, least trees in a row, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Data.Array
import qualified Data.IntMap.Strict as IM
import qualified Data.IntSet as IS

-- | The negated length, so that long rows sort first, and the trees.
type Row = (Int, [Int])

-- | A code for the direction of each offset, worked out when first needed.
directions :: Int -> Array Int (Array Int Int)
directions side = listArray (0, side)
  [listArray (-side, side) [code dx dy | dy <- [-side .. side]] | dx <- [0 .. side]]
  where code dx dy = let g = gcd dx dy in (dx `div` g) * (2 * side + 1) + dy `div` g

rowsFrom :: Int -> Int -> Array Int (Array Int Int) -> [Int] -> Int -> [Row]
rowsFrom side least table trees t =
  sort [(-length ts - 1, t : ts) | ts <- IM.elems rays, length ts + 1 >= least, last ts > t]
  where
    rays = IM.fromListWith (++) [(direction (min t u) (max t u), [u]) | u <- trees, u /= t]
    direction a b = table ! (b `quot` side - a `quot` side) ! (b `rem` side - a `rem` side)

mergeAll :: [[Row]] -> [Row]
mergeAll [] = []
mergeAll [xs] = xs
mergeAll xss = let (a, b) = splitAt (length xss `div` 2) xss in merge (mergeAll a) (mergeAll b)
  where
    merge l@(x : xs) r@(y : ys) | x <= y = x : merge xs r
                                | otherwise = y : merge l ys
    merge xs ys = xs ++ ys

data Tally = Tally !Int !Int !Int !IS.IntSet

choose :: Tally -> Row -> Tally
choose (Tally rows chosen h used) (_, ts)
  | any (`IS.member` used) ts = Tally (rows + 1) chosen h' used
  | otherwise = Tally (rows + 1) (chosen + 1) h' (foldr IS.insert used ts)
  where h' = (31 * h + sum ts) `mod` 1000000007

main :: IO ()
main = do
  [side, n, least, seed] <- map read <$> getArgs
  let trees = IS.toList (IS.fromList [rand seed i `mod` (side * side) | i <- [1 .. n]])
      found = map (rowsFrom side least (directions side) trees) trees `using` parListChunk 8 rdeepseq
      Tally rows chosen h used = foldl' choose (Tally 0 0 0 IS.empty) (mergeAll found)
  print (length trees, rows, h)
  print (chosen, IS.size used)

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
