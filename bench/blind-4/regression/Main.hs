{-# LANGUAGE BangPatterns #-}

-- Best subset regression by branch and bound, after Furnival and Wilson: drops variables from the full model so as to
-- minimise the squared error plus a penalty for each one kept. Subtrees are searched in waves, and each wave starts
-- from the best model of those before. usage: regression VARIABLES OBSERVATIONS PENALTY SEED
module Main (main) where

import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.List (delete, foldl', sort, sortOn, tails)
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)
import Text.Printf (printf)

-- Cross products, swept on the variables of a model. Index 0 is the response.
type Matrix = UArray (Int, Int) Double

-- The variables that must stay, and those that may yet go, which are rows 1, 2, ... of the matrix.
data Node = Node {kept :: [Int], open :: [Int], matrix :: Matrix}

data Model = Model !Double [Int] deriving (Eq, Ord)

-- Correlated predictors, of which every third has an effect.
observation :: Int -> Int -> [Double]
observation p seed = sum (zipWith (*) (cycle [0.3, 0, 0, -0.2, 0, 0]) xs) + 2 * e : xs
  where
    e : common : rest = [fromIntegral r / 1000 | r <- randomRs (-1732, 1732 :: Int) (mkStdGen seed)]
    xs = map (+ common) (take p (scanl1 (\previous x -> 0.5 * previous + x) rest))

fullModel :: Int -> [[Double]] -> Node
fullModel p rows = Node [] [1 .. p] (foldl' sweep products [1 .. p])
  where
    area = ((0, 0), (p, p))
    products = accumArray (+) 0 area [((i, j), x * y) | row <- rows, (i, x) <- zip [0 ..] row, (j, y) <- zip [0 ..] row]
    sweep :: Matrix -> Int -> Matrix
    sweep m k = listArray area (map entry (range area))
      where
        entry (i, j)
          | i == k && j == k = -1 / m ! (k, k)
          | i == k || j == k = m ! (i, j) / m ! (k, k)
          | otherwise = m ! (i, j) - m ! (i, k) * m ! (k, j) / m ! (k, k)

model :: Double -> Node -> Model
model penalty (Node fixed loose m) = Model (m ! (0, 0) + penalty * fromIntegral (length fixed + length loose)) (fixed ++ loose)

-- Each child drops one variable and keeps all the more useful ones. It comes with a bound on the models below it.
children :: Double -> Node -> [(Double, Node)]
children penalty (Node fixed loose m) =
  reverse
    [ (m ! (0, 0) + loss k + penalty * fromIntegral (length stay), Node stay (map snd rest) (without k (0 : map fst rest)))
    | (stay, (k, _) : rest) <- zip (scanl (flip (:)) fixed (map snd ranked)) (tails ranked)
    ]
  where
    loss k = negate (m ! (0, k) * m ! (0, k) / m ! (k, k))
    ranked = sortOn (negate . loss . fst) (zip [1 ..] loose)
    without :: Int -> [Int] -> Matrix
    without k rows =
      let n = length rows - 1
       in listArray ((0, 0), (n, n)) [m ! (i, j) - factor * m ! (k, j) | i <- rows, let factor = m ! (i, k) / m ! (k, k), j <- rows]

explore :: Double -> Model -> (Double, Node) -> Model
explore penalty best@(Model score _) (bound, node)
  | bound >= score = best
  | otherwise = foldl' (explore penalty) (min best (model penalty node)) (children penalty node)

-- Backward elimination, for a first bound.
stepwise :: Double -> Node -> Model
stepwise penalty node@(Node _ loose m)
  | null loose = model penalty node
  | otherwise = min (model penalty node) (stepwise penalty (Node [] (delete (loose !! (k - 1)) loose) smaller))
  where
    n = length loose
    k = snd (maximum [(m ! (0, i) * m ! (0, i) / m ! (i, i), i) | i <- [1 .. n]])
    rows = delete k [0 .. n]
    smaller = listArray ((0, 0), (n - 1, n - 1)) [m ! (i, j) - m ! (i, k) * m ! (k, j) / m ! (k, k) | i <- rows, j <- rows]

search :: Double -> Model -> Node -> Model
search penalty first@(Model limit _) root = waves first (top (4 :: Int) (0, root))
  where
    -- A node above the cut stands for its own model alone.
    top depth (bound, node)
      | bound >= limit = []
      | depth == 0 = [(bound, node)]
      | otherwise = (bound, node {kept = kept node ++ open node, open = []}) : concatMap (top (depth - 1)) (children penalty node)
    waves !best [] = best
    waves !best nodes =
      let (wave, later) = splitAt 1000 nodes
       in waves (minimum (parMap rseq (explore penalty best) wave)) later

main :: IO ()
main = do
  [p, n, penalty, seed] <- map read <$> getArgs
  let root = fullModel p [observation p (seed * 100000 + i) | i <- [1 .. n]]
      first = stepwise (fromIntegral penalty) root
      report :: String -> Model -> IO ()
      report name (Model score variables) = printf "%s scores %.4f with %s\n" name score (show (sort variables))
  report "elimination" first
  report "the best" (search (fromIntegral penalty) first root)
