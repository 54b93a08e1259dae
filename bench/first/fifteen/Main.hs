{-# LANGUAGE BangPatterns #-}

-- A shortest solution of a scrambled 15-puzzle, by IDA*. A branch that fails returns the least estimate that it cut off.
import Control.Parallel.Strategies
import Data.Bits
import Data.Word
import System.Environment (getArgs)

-- The tiles in nibbles, the blank's place, its place before, and the sum of the tiles' distances from home.
data Board = Board !Word64 !Int !Int !Int

data Outcome = Found [Int] | Beyond !Int

distance :: Int -> Int -> Int
distance a b = abs (a `shiftR` 2 - b `shiftR` 2) + abs (a .&. 3 - b .&. 3)

moves :: Board -> [Board]
moves (Board tiles blank before away) =
  [ Board (tiles + (tile `shiftL` (4 * blank)) - (tile `shiftL` (4 * to))) to blank (away + distance home blank - distance home to)
  | to <- [blank - 4 | blank > 3] ++ [blank - 1 | blank .&. 3 > 0] ++ [blank + 1 | blank .&. 3 < 3] ++ [blank + 4 | blank < 12]
  , to /= before
  , let tile = (tiles `shiftR` (4 * to)) .&. 15
        home = fromIntegral tile
  ]

search :: Int -> Int -> Int -> Board -> Outcome
search !levels !limit !steps board@(Board _ blank _ away)
  | steps + away > limit = Beyond (steps + away)
  | away == 0 = Found [blank]
  | levels > 0 = first maxBound (parMap rseq (search (levels - 1) limit (steps + 1)) (moves board))
  | otherwise = first maxBound (map (search 0 limit (steps + 1)) (moves board))
  where
    first !least [] = Beyond least
    first _ (Found path : _) = Found (blank : path)
    first least (Beyond cost : rest) = first (min least cost) rest

scrambled :: Int -> Board
scrambled seed = case foldl step (Board 0xfedcba9876543210 0 (-1) 0) (take 300 (iterate next seed)) of
  Board tiles blank _ away -> Board tiles blank (-1) away
  where
    next x = (x * 1103515245 + 12345) `mod` 2147483648
    step board x = let options = moves board in options !! (x `div` 65536 `mod` length options)

main :: IO ()
main = do
  levels : seeds <- map read <$> getArgs
  let deepen board limit = case search levels limit 0 board of
        Found path -> path
        Beyond cost -> deepen board cost
  mapM_ (\seed -> print (deepen (scrambled seed) 0)) seeds
