{-# LANGUAGE FlexibleContexts #-}
-- The cheapest tree that joins some terminals of a weighted grid, by the method of Dreyfus and Wagner. The table has,
-- for each set of terminals and each vertex, the cost of joining them. It is filled in waves, by the size of the set.
--
-- Arguments: the side of the grid, the number of terminals, and a seed.
import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array (Array)
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Int (Int32)
import Data.List (nub)
import qualified Data.Set as Set
import System.Environment (getArgs)

type Graph = Array Int [(Int, Int32)]

type Costs = UArray Int Int32

randoms :: Int -> [Int]
randoms = map (\x -> x `shiftR` 33 .&. 0x3FFFFFFF) . tail . iterate (\x -> x * 6364136223846793005 + 1442695040888963407)

grid :: Int -> [Int] -> Graph
grid side noise = accumArray (flip (:)) [] (0, side * side - 1) (concat (zipWith both edges noise))
  where
    edges = [(v, v + 1) | v <- [0 .. side * side - 1], v `mod` side < side - 1] ++ [(v, v + side) | v <- [0 .. side * (side - 1) - 1]]
    both (u, v) r = let w = fromIntegral (1 + r `mod` 99) in [(u, (v, w)), (v, (u, w))]

infinity :: Int32
infinity = 1000000000

-- Dijkstra's method, from every vertex at its present cost.
relax :: Graph -> STUArray s Int Int32 -> ST s ()
relax graph cost = foldM visit Set.empty (indices graph) >>= drain
  where
    visit queue u = do
      c <- readArray cost u
      foldM (improve c) queue (graph ! u)
    improve c queue (v, w) = do
      old <- readArray cost v
      if c + w < old
        then writeArray cost v (c + w) >> (return $! Set.insert (c + w, v) (Set.delete (old, v) queue))
        else return queue
    drain queue = case Set.minView queue of
      Nothing -> return ()
      Just ((_, u), rest) -> visit rest u >>= drain

-- Each way to cut a set in two, once.
halves :: Int -> [(Int, Int)]
halves set = [(part, set `xor` part) | part <- takeWhile (> 0) (iterate (\p -> (p - 1) .&. rest) rest)]
  where rest = set .&. (set - 1)

joinCosts :: Graph -> [Int] -> Array Int Costs
joinCosts graph terminals = table
  where
    sets = (1, bit (length terminals) - 1)
    table = listArray sets (map costs (range sets))
    (_, lastVertex) = bounds graph
    costs :: Int -> Costs
    costs set = runSTUArray $ do
      cost <- newArray (0, lastVertex) infinity
      when (popCount set == 1) $ writeArray cost (terminals !! countTrailingZeros set) 0
      forM_ (halves set) $ \(a, b) -> meet cost (table ! a) (table ! b) 0
      relax graph cost
      return cost
    meet :: STUArray s Int Int32 -> Costs -> Costs -> Int -> ST s ()
    meet cost left right v = when (v <= lastVertex) $ do
      old <- readArray cost v
      writeArray cost v (min old (left ! v + right ! v))
      meet cost left right (v + 1)

main :: IO ()
main = do
  [side, k, seed] <- map read <$> getArgs
  let graph = grid side (randoms seed)
      root : terminals = take k (nub (map (`mod` (side * side)) (randoms (seed + 1))))
      table = joinCosts graph terminals
      wave size = minimum (parMap rseq (\set -> table ! set ! root) [set | set <- indices table, popCount set == size])
      cheapest = foldr (\size rest -> let c = wave size in c `pseq` c : rest) [] [1 .. k - 1]
  putStrLn ("cheapest trees from the root to 1, 2, ... terminals " ++ show cheapest)
  putStrLn ("checksum " ++ show (sum [toInteger (costs ! root) | costs <- elems table]))
