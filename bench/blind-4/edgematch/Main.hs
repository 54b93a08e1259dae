-- Finds the first solution of framed edge-matching puzzles, like Eternity II, by filling the board row by row.
-- usage: edgematch SIDE COLOURS PARALLEL_DEPTH SEED...
module Main (main) where

import Control.Monad (forM_, msum)
import Control.Parallel.Strategies
import Data.Array
import qualified Data.IntSet as IntSet
import Data.List (sortOn)
import System.Environment (getArgs)
import System.Random

-- Colour 0 is the frame's.
data Tile = Tile {number, north, east, south, west :: !Int}

turn :: Tile -> Tile
turn (Tile i n e s w) = Tile i w n e s

-- Cuts up a board of random colours. The first tile is its top left corner, and the others are shuffled.
puzzle :: Int -> Int -> Int -> [Tile]
puzzle side colours seed = zipWith (\i tile -> tile {number = i}) [0 ..] (corner : map snd (sortOn fst (zip order others)))
  where
    (paint, shuffle) = split (mkStdGen seed)
    order = randoms shuffle :: [Int]
    edges = listArray ((False, 0, 0), (True, side, side)) (randomRs (1, colours) paint)
    edge upright line k = if line == 0 || line == side then 0 else edges ! (upright, line, k)
    corner : others = [Tile 0 (edge False r c) (edge True (c + 1) r) (edge False (r + 1) c) (edge True c r) | r <- [0 .. side - 1], c <- [0 .. side - 1]]

solve :: Int -> Int -> Int -> [Tile] -> Maybe [Tile]
solve side colours depth tiles = search 1 (IntSet.singleton 0) (take 1 tiles)
  where
    fitting =
      accumArray (flip (:)) [] ((0, 0, False, False), (colours, colours, True, True))
        [((north t, west t, east t == 0, south t == 0), t) | tile <- tiles, t <- take 4 (iterate turn tile)]

    search :: Int -> IntSet.IntSet -> [Tile] -> Maybe [Tile]
    search square used laid
      | square == side * side = Just (reverse laid)
      | square <= depth = msum (attempts `using` parList rseq)
      | otherwise = msum attempts
      where
        (r, c) = square `quotRem` side
        above = if r == 0 then 0 else south (laid !! (side - 1))
        attempts =
          [ search (square + 1) (IntSet.insert (number t) used) (t : laid)
          | t <- fitting ! (above, east (head laid), c == side - 1, r == side - 1)
          , number t `IntSet.notMember` used
          ]

main :: IO ()
main = do
  side : colours : depth : seeds <- map read <$> getArgs
  forM_ seeds $ \seed ->
    putStrLn $ "puzzle " ++ show seed ++ ": " ++ case solve side colours depth (puzzle side colours seed) of
      Nothing -> "no solution"
      Just tiles -> "the top row is " ++ show (map number (take side tiles))
