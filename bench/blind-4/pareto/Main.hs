-- All the routes across a street grid, going south and east, that no other beats in time, toll and risk together.
-- A lazy table holds each junction's front, and is evaluated one diagonal at a time. usage: pareto SIDE SEED...
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies
import Data.Array
import qualified Data.IntMap.Strict as IntMap
import Data.List (minimumBy)
import Data.Ord (comparing)
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)

data Cost = Cost {time :: !Int, toll :: !Int, risk :: !Int} deriving (Eq, Ord, Show)

instance Semigroup Cost where
  Cost a b c <> Cost x y z = Cost (a + x) (b + y) (c + z)

-- The turns are in reverse.
data Route = Route {cost :: !Cost, turns :: String}

instance NFData Route where rnf = (`seq` ())

type Junction = (Int, Int)

-- Fast streets tend to be dear or dangerous.
street :: Int -> Junction -> Char -> Cost
street seed (row, column) heading = Cost a b (c + (2000 - a - b) `div` 2)
  where
    a : b : c : _ = randomRs (1, 1000) (mkStdGen (((seed * 1000 + row) * 1000 + column) * 256 + fromEnum heading))

merge :: [Route] -> [Route] -> [Route]
merge [] ys = ys
merge xs [] = xs
merge (x : xs) (y : ys)
  | cost x <= cost y = x : merge xs (y : ys)
  | otherwise = y : merge (x : xs) ys

-- Sweeps routes in order of time, keeping a staircase of the least risk so far for each toll.
undominated :: [Route] -> [Route]
undominated = go IntMap.empty
  where
    go _ [] = []
    go stairs (route@(Route (Cost _ b c) _) : rest) = case IntMap.lookupLE b stairs of
      Just (_, least) | least <= c -> go stairs rest
      _ -> route : go (clear b c (IntMap.insert b c stairs)) rest
    clear b c stairs = case IntMap.lookupGT b stairs of
      Just (dearer, other) | other >= c -> clear b c (IntMap.delete dearer stairs)
      _ -> stairs

fronts :: Int -> Int -> Array Junction [Route]
fronts side seed = table
  where
    area = ((1, 1), (side, side))
    table = listArray area (map front (range area))
    front (1, 1) = [Route (Cost 0 0 0) ""]
    front (row, column) = undominated (merge (via (row - 1, column) 'S') (via (row, column - 1) 'E'))
    via from heading
      | inRange area from = let step = street seed from heading in [Route (c <> step) (heading : t) | Route c t <- table ! from]
      | otherwise = []

survey :: Int -> Int -> IO ()
survey side seed = do
  let table = fronts side seed
      diagonal d = [table ! (row, d - row) | row <- [max 1 (d - side) .. min side (d - 1)]]
      sizes = [sum (parMap rseq length (diagonal d)) | d <- [2 .. 2 * side]]
      goal = table ! (side, side)
      fairest = minimumBy (comparing (\(Route (Cost a b c) _) -> maximum [a, b, c])) goal
  putStrLn (show (sum sizes) ++ " routes kept, " ++ show (length goal) ++ " to the far corner")
  putStrLn (show (cost fairest) ++ " by " ++ reverse (turns fairest))

main :: IO ()
main = do
  side : seeds <- map read <$> getArgs
  mapM_ (survey side) seeds
