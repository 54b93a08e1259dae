-- Counts free polycubes by adding a cube at a time. A generation is filed by moment of inertia and bounding box,
-- which congruent shapes share, so each file can drop its own duplicates.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List (permutations, sort)
import qualified Data.IntSet as IntSet
import qualified Data.Map.Strict as Map
import qualified Data.Set as Set
import System.Environment (getArgs)

-- Cells in ascending order, with five bits for each coordinate, which starts at 1.
type Shape = [Int]
type Generation = Map.Map (Int, [Int]) (Set.Set Shape)

axes :: [Int]
axes = [0, 5, 10]

along :: Int -> Int -> Int
along axis cell = (cell `shiftR` axis) .&. 31

extent :: Shape -> Int -> (Int, Int)
extent shape axis = (minimum xs, maximum xs) where xs = map (along axis) shape

-- The least image among those whose sides ascend.
canonical :: Shape -> Shape
canonical shape = minimum
  [ sort [f c * 1024 + g c * 32 + h c | c <- shape]
  | [(p, fs), (q, gs), (r, hs)] <- permutations (map side axes), p <= q, q <= r, f <- fs, g <- gs, h <- hs ]
  where
    side axis = let (lo, hi) = extent shape axis
                in (hi - lo, [\c -> along axis c - lo + 1, \c -> hi - along axis c + 1])

invariant :: Shape -> (Int, [Int])
invariant shape = (sum (map moment axes), map (snd . extent shape) axes)
  where moment axis = let xs = map (along axis) shape in length xs * sum (map (\x -> x * x) xs) - sum xs * sum xs

children :: Shape -> [Shape]
children shape = [canonical (c : shape) | c <- IntSet.toList (around IntSet.\\ IntSet.fromList shape)]
  where around = IntSet.fromList [c + d | c <- shape, d <- [1, -1, 32, -32, 1024, -1024]]

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

grow :: Generation -> Generation
grow generation = Map.fromDistinctAscList (merged `using` parListChunk 16 (evalTuple2 r0 rseq))
  where
    batches = parMap rdeepseq offspring (chunks 16 (Map.elems generation))
    offspring files = Map.fromListWith Set.union
      [(invariant c, Set.singleton c) | file <- files, shape <- Set.toList file, c <- children shape]
    merged = [(key, Set.unions sets) | (key, sets) <- Map.toList (Map.unionsWith (flip (++)) (map (Map.map pure) batches))]

main :: IO ()
main = do
  [n, longest] <- map read <$> getArgs
  let fits = Map.filterWithKey (\(_, box) _ -> maximum box <= longest)
      start = Map.singleton (invariant [1057]) (Set.singleton [1057])
      report k generation = let sizes = map Set.size (Map.elems generation)
                            in unwords [show k, show (sum sizes), "in", show (length sizes), "files, largest", show (maximum sizes)]
  mapM_ putStrLn (zipWith report [1 .. n :: Int] (iterate (fits . grow) start))
