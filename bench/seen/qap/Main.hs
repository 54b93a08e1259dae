{-# LANGUAGE BangPatterns #-}
-- Quadratic assignment: place machines on a grid so that flow times distance is least. Branch and bound in
-- rounds: the most promising open nodes are dealt to 128 sparks, each searches for a fixed number of steps,
-- and what they leave open is gathered into the pool, which is pruned by the best cost so far.
-- Arguments: machines, instances.
import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List
import System.Environment (getArgs)

data Problem = Problem {size :: !Int, flow, dist :: !(UArray (Int, Int) Int)}

data Node = Node {bound :: !Int, cost :: !Int, placed :: [(Int, Int)], free :: [Int]}

instance NFData Node where rnf (Node _ _ p f) = rnf p `seq` rnf f

problem :: Int -> Int -> Problem
problem n seed = Problem n (table f) (table d)
  where
    box = ((0, 0), (n - 1, n - 1))
    table g = listArray box (map g (range box))
    raw = listArray box (randoms seed) :: UArray (Int, Int) Int
    f (i, j) = if i == j then 0 else max 0 (raw ! (min i j, max i j) `mod` 16 - 6)
    d (a, b) = abs (a `div` 4 - b `div` 4) + abs (a `mod` 4 - b `mod` 4)

children :: Problem -> Node -> [Node]
children p node = sortOn bound (map child (free node))
  where
    k = length (placed node)
    rest = [k + 1 .. size p - 1]
    link done i a = sum [flow p ! (i, j) * dist p ! (a, b) | (j, b) <- done]
    flows = sortBy (flip compare) [flow p ! (i, j) | i : js <- tails rest, j <- js]
    child a = Node (max (bound node) (c + across + within)) c done sites
      where
        done = (k, a) : placed node
        sites = delete a (free node)
        c = cost node + link (placed node) k a
        across = sum [minimum [link done i b | b <- sites] | i <- rest]
        within = sum (zipWith (*) flows (sort [dist p ! (x, y) | x : ys <- tails sites, y <- ys]))

-- Depth first, for at most 500 steps: the best cost, the steps taken and the nodes left open.
dive :: Problem -> Int -> [Node] -> (Int, Int, [Node])
dive p = go 0
  where
    go !steps !best [] = (best, steps, [])
    go steps best stack@(n : ns)
      | steps == 500 = (best, steps, filter ((< best) . bound) stack)
      | bound n >= best = go steps best ns
      | null (free n) = go steps (cost n) ns
      | otherwise = go (steps + 1) best (children p n ++ ns)

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

-- The least cost, and the nodes expanded.
solve :: Problem -> (Int, Int)
solve p = go maxBound 0 [Node 0 0 [] [0 .. size p - 1]]
  where
    go !best !total [] = (best, total)
    go best total pool = go best' (total + sum steps) (concat (IM.elems byBound))
      where
        (now, later) = splitAt 16384 pool
        (bests, steps, open) = unzip3 (parMap rdeepseq (dive p best) (transpose (chunks 128 now)))
        best' = minimum bests
        byBound = IM.fromListWith (++) [(bound n, [n]) | n <- concat open ++ later, bound n < best']

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  let (costs, nodes) = unzip [solve (problem n seed) | seed <- [1 .. count]]
  putStrLn ("optima " ++ show costs)
  putStrLn ("nodes " ++ show (sum nodes))

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
