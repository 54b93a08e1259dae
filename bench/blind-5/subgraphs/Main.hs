{-# LANGUAGE BangPatterns #-}
-- Counts the copies of small patterns in a large social network, by backtracking over intersections of neighbourhoods.
-- Arguments: the number of people, and how many friends each one makes.
import Control.Monad (forM_)
import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.IntMap.Strict (IntMap, (!))
import qualified Data.IntMap.Strict as IntMap
import Data.IntSet (IntSet)
import qualified Data.IntSet as IntSet
import Data.List (foldl', unfoldr)
import System.Environment (getArgs)
import System.Random
import Text.Printf (printf)

type Network = IntMap IntSet

-- What a pattern asks of its next vertex. Earlier vertices are counted backwards, from 0 for the latest.
data Step = Step { adjacentTo :: [Int], greaterThan :: [Int] }

-- The orderings leave one match for each copy.
patterns :: [(String, [Step])]
patterns =
  [ ("triangles", [Step [0] [0], Step [0, 1] [0]])
  , ("diamonds", [Step [0] [0], Step [0, 1] [], Step [1, 2] [0]])
  , ("tetrahedra", [Step [0] [0], Step [0, 1] [0], Step [0, 1, 2] [0]])
  , ("squares", [Step [0] [0], Step [1] [0], Step [0, 1] [2]])
  , ("houses", [Step [0] [0], Step [0, 1] [], Step [2] [], Step [0, 2] []])
  ]

-- Most friends are from one's own town, whose people are scattered over the numbers.
friendsOf :: Int -> Int -> Int -> [Int]
friendsOf people degree v = filter (/= v) (take degree (unfoldr (Just . pick) (mkStdGen v)))
  where
    townSize = 100
    towns = people `div` townSize
    pick g0
      | coin < (0.7 :: Double) = let (k, g2) = uniformR (0, townSize - 1) g1 in (v `mod` towns + k * towns, g2)
      | otherwise = uniformR (0, people - 1) g1
      where
        (coin, g1) = uniformR (0, 1) g0

build :: Int -> Int -> Network
build people degree = go 0 people
  where
    go lo hi
      | hi - lo <= 4000 = IntMap.fromListWith IntSet.union
          [e | v <- [lo .. hi - 1], w <- friendsOf people degree v, e <- [(v, IntSet.singleton w), (w, IntSet.singleton v)]]
      | otherwise = right `par` left `pseq` IntMap.unionWith IntSet.union left right
      where
        mid = (lo + hi) `div` 2
        left = go lo mid
        right = go mid hi

matches :: Network -> [Step] -> Int -> Int
matches network steps root = extend steps [(root, network ! root)]
  where
    extend [] _ = 1
    extend (step : rest) placed
      | null rest = IntSet.size fresh
      | otherwise = IntSet.foldl' (\ !total v -> total + extend rest ((v, network ! v) : placed)) 0 fresh
      where
        common = foldr1 IntSet.intersection [snd (placed !! i) | i <- adjacentTo step]
        ordered = foldl' (\s i -> snd (IntSet.split (fst (placed !! i)) s)) common (greaterThan step)
        fresh = foldl' (flip (IntSet.delete . fst)) ordered placed

main :: IO ()
main = do
  [people, degree] <- map read <$> getArgs
  let network = build people degree
  printf "%d friendships\n" (sum (map IntSet.size (IntMap.elems network)) `div` 2)
  forM_ patterns $ \(name, steps) -> do
    let counts = map (matches network steps) (IntMap.keys network) `using` parListChunk 250 rseq
    printf "%d %s, at most %d from one root\n" (sum counts) name (maximum counts)
