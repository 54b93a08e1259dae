-- Minimum Steiner trees in a weighted grid (Dreyfus-Wagner). A lazy Map holds, for every
-- set of terminals, the cost of joining it to each vertex; the queries share its entries.
-- usage: side terminals querySize queries seed
{-# LANGUAGE TupleSections #-}
module Main (main) where

import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Foldable (foldl', for_)
import Data.List (sortOn)
import Data.Map.Lazy (Map)
import qualified Data.Map.Lazy as Map
import qualified Data.IntMap.Strict as IntMap
import Data.Set (Set)
import qualified Data.Set as Set
import System.Environment (getArgs)

type Vertex = Int
type Graph = Array Vertex [(Vertex, Int)]
type Costs = UArray Vertex Int

lcg :: Int -> [Int]
lcg = map (`div` 65536) . drop 2 . iterate (\x -> (1103515245 * x + 12345) `mod` 2 ^ (31 :: Int))

grid :: Int -> Int -> Graph
grid side seed = accumArray (flip (:)) [] (0, side * side - 1) (concat (zipWith both links (lcg seed)))
  where
    links = [(v, w) | v <- [0 .. side * side - 1], w <- [v + 1 | (v + 1) `mod` side /= 0] ++ [v + side], w < side * side]
    both (v, w) r = let c = 1 + r `mod` 30 in [(v, (w, c)), (w, (v, c))]

dijkstra :: Graph -> [(Int, Vertex)] -> Costs
dijkstra g = array (bounds g) . IntMap.toList . go IntMap.empty . Set.fromList
  where
    go done queue = case Set.minView queue of
      Nothing -> done
      Just ((d, v), rest)
        | v `IntMap.member` done -> go done rest
        | otherwise -> go (IntMap.insert v d done) (foldr Set.insert rest [(d + c, w) | (w, c) <- g ! v, w `IntMap.notMember` done])

steiner :: Graph -> Set Vertex -> Map (Set Vertex) Costs
steiner g terminals = memo
  where
    memo = Map.fromSet costs (Set.delete Set.empty (Set.powerSet terminals))
    costs s
      | Set.null others = dijkstra g [(0, t)]
      | otherwise = smaller `seq` dijkstra g [(joined v, v) | v <- indices g]
      where
        (t, others) = Set.deleteFindMin s
        smaller = [memo Map.! Set.delete x s | x <- Set.toList s] `using` parList rseq
        splits = [(memo Map.! a, memo Map.! (s Set.\\ a)) | a <- Set.toList (Set.powerSet others), not (Set.null a)]
        joined v = foldl' (\m (a, b) -> min m (a ! v + b ! v)) maxBound splits

main :: IO ()
main = do
  [side, k, size, count, seed] <- traverse readIO =<< getArgs
  let g = grid side seed
      pick n s xs = Set.fromList (map snd (take n (sortOn fst (zip (lcg s) xs))))
      terminals = pick k (seed + 1) (indices g)
      memo = steiner g terminals
      tree q = let (root, rest) = Set.deleteFindMin q in (,Set.toList q) $! (memo Map.! rest ! root)
      answers = parMap rdeepseq tree [pick size (seed + 977 * i) (Set.toList terminals) | i <- [1 .. count]]
  for_ [("cheapest", minimum answers), ("dearest", maximum answers)] $ \(label, (c, q)) ->
    putStrLn (label ++ " " ++ shows c " " ++ show q)
  print (sum (fst <$> answers))
