-- The minimum bisection of random graphs: two halves of equal size with the fewest edges between them.
-- Branch and bound with `minimise`. The bound gives each free vertex its cheaper side, subject to the balance.
-- Arguments: vertices (even, at most 62), the percentage of pairs that are edges, the first seed, the number of graphs.
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Search (minimise)
import Data.Array.Unboxed
import Data.Bits
import Data.List (delete, maximumBy, sort, sortOn)
import Data.Ord (comparing)
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)

-- Each vertex's neighbours, as a set of bits.
type Graph = UArray Int Int

data Node = Node {left :: !Int, right :: !Int, cut :: !Int, free :: [Int], bound :: !Int}

randomGraph :: Int -> Int -> Int -> Graph
randomGraph n percent seed = accumArray setBit 0 (0, n - 1) (concat [[(a, b), (b, a)] | ((a, b), r) <- zip pairs rolls, r < percent])
  where
    pairs = [(a, b) | a <- [0 .. n - 1], b <- [a + 1 .. n - 1]]
    rolls = randomRs (0, 99) (mkStdGen seed)

half :: Graph -> Int
half g = rangeSize (bounds g) `div` 2

edgesTo :: Graph -> Int -> Int -> Int
edgesTo g set v = popCount (g ! v .&. set)

node :: Graph -> Int -> Int -> Int -> [Int] -> Node
node g l r c vs = Node l r c vs (c + allRight + sum (take (half g - popCount l) changes))
  where
    allRight = sum (map (edgesTo g l) vs)
    changes = sort [edgesTo g r v - edgesTo g l v | v <- vs]

-- Branches on a vertex that leans to one side and has many free neighbours.
children :: Graph -> Node -> [Node]
children _ (Node _ _ _ [] _) = []
children g (Node l r c vs _) =
  sortOn bound $
    [node g (setBit l v) r (c + edgesTo g r v) rest | popCount l < half g]
      ++ [node g l (setBit r v) (c + edgesTo g l v) rest | popCount r < half g, l /= 0]
  where
    urgency u = abs (edgesTo g l u - edgesTo g r u) + edgesTo g (complement (l .|. r)) u
    v = maximumBy (comparing urgency) vs
    rest = delete v vs

main :: IO ()
main = do
  [n, percent, first, count] <- map read <$> getArgs
  forM_ (take count [first ..]) $ \seed -> do
    let g = randomGraph n percent seed
        best = minimise bound (null . free) (children g) (node g 0 0 0 [0 .. n - 1])
        edges = sum (map popCount (elems g)) `div` 2
    putStrLn ("graph " ++ show seed ++ ": " ++ maybe "none" (show . cut) best ++ " of " ++ show edges ++ " edges cut")
