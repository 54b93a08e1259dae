-- A smallest dominating set of a random graph, by branch and bound.
-- Near the root the eldest branch goes first, and its brothers then run in parallel with its bound.
-- Arguments: the vertices, the chance of an edge in thousandths, the parallel depth, and a seed for each graph.
import Control.Parallel (pseq)
import Control.Parallel.Strategies (parMap, rseq)
import Data.Array
import Data.IntSet (IntSet, (\\))
import qualified Data.IntSet as Set
import Data.List (foldl', sort, sortBy, sortOn)
import Data.Ord (Down (..), comparing)
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)

-- Closed neighbourhoods.
type Graph = Array Int IntSet

data Guards = Guards { count :: !Int, posts :: [Int] }

data Node = Node { chosen :: !Guards, exposed :: !IntSet, allowed :: !IntSet }

randomGraph :: Int -> Int -> Int -> Graph
randomGraph n chance seed = accumArray (flip Set.insert) Set.empty (0, n - 1) ([(v, v) | v <- [0 .. n - 1]] ++ arcs)
  where
    pairs = [(u, v) | u <- [0 .. n - 1], v <- [0 .. u - 1]]
    arcs = concat [[(u, v), (v, u)] | ((u, v), roll) <- zip pairs (randomRs (0, 999) (mkStdGen seed)), roll < chance]

gain :: Graph -> Node -> Int -> Int
gain graph node v = Set.size (Set.intersection (graph ! v) (exposed node))

-- Could this many more guards be enough, if no two of them overlapped?
hopeful :: Graph -> Int -> Node -> Bool
hopeful graph more node = sum (take more gains) >= Set.size (exposed node)
  where
    gains = sortBy (flip compare) (map (gain graph node) (Set.toList (allowed node)))

-- Someone must guard the exposed vertex that has the fewest possible guards.
branches :: Graph -> Node -> [Node]
branches graph node = zipWith child order (tail (scanl (flip Set.delete) (allowed node) order))
  where
    (_, hardest) = minimum [(Set.size (Set.intersection (graph ! v) (allowed node)), v) | v <- Set.toList (exposed node)]
    order = sortOn (Down . gain graph node) (Set.toList (Set.intersection (graph ! hardest) (allowed node)))
    Guards k vs = chosen node
    child v = Node (Guards (k + 1) (v : vs)) (exposed node \\ (graph ! v))

improve :: Graph -> Int -> Guards -> Node -> Guards
improve graph depth best node
  | Set.null (exposed node) = smaller best (chosen node)
  | not (hopeful graph (count best - count (chosen node) - 1) node) = best
  | otherwise = case branches graph node of
      eldest : brothers | depth > 0 ->
        let bound = improve graph (depth - 1) best eldest
         in bound `pseq` foldl' smaller bound (parMap rseq (improve graph (depth - 1) bound) brothers)
      children -> foldl' (improve graph 0) best children
  where
    smaller a b = if comparing count b a == LT then b else a

main :: IO ()
main = do
  n : chance : depth : seeds <- map read <$> getArgs
  let everyone = Set.fromList [0 .. n - 1]
      solve seed = improve (randomGraph n chance seed) depth (Guards n [0 .. n - 1]) (Node (Guards 0 []) everyone everyone)
  sequence_ [putStrLn ("graph " ++ show seed ++ ": " ++ show (count g) ++ " guards at " ++ show (sort (posts g))) | seed <- seeds, let g = solve seed]
