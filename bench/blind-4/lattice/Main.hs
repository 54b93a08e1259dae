-- Looks for the shortest vectors of a random lattice with a bucketed sieve, after Becker, Gama and Joux.
-- usage: lattice DIMENSION DATABASE_SIZE BUCKETS ROUNDS
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Monad (foldM, when)
import Control.Parallel.Strategies
import Data.List (foldl', tails, unfoldr)
import qualified Data.Set as Set
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import System.Environment (getArgs)
import System.Random
import Text.Printf (printf)

data Point = Point {norm :: !Int, coordinates :: !(U.Vector Int)} deriving (Eq, Ord)

instance NFData Point where rnf = (`seq` ())

inner :: U.Vector Int -> U.Vector Int -> Int
inner u v = U.sum (U.zipWith (*) u v)

-- Of a vector and its negative, the database holds one.
point :: U.Vector Int -> Point
point v = Point (inner v v) (if maybe False (< 0) (U.find (/= 0) v) then U.map negate v else v)

-- A triangular basis whose diagonal falls as that of a reduced one does. The last row comes first.
basis :: Int -> [(Int, U.Vector Int)]
basis n = [(i, U.fromList (zipWith (entry i) [0 .. n - 1] (randoms (mkStdGen i)))) | i <- [n - 1, n - 2 .. 0]]
  where
    diagonal = iterate (\d -> d * 974 `div` 1000) 2000
    entry i j r = case compare j i of
      LT -> r `mod` (diagonal !! j) - diagonal !! j `div` 2
      EQ -> diagonal !! j
      GT -> 0

-- Babai's rounding, disturbed in the last half of the coordinates.
sample :: Int -> [(Int, U.Vector Int)] -> Int -> Point
sample n rows seed = point (foldl' add (U.replicate n 0) (zip rows (randomRs (-1, 1) (mkStdGen seed))))
  where
    add v ((i, row), noise) =
      let nearest = (2 * v U.! i + row U.! i) `div` (2 * row U.! i)
          times = (if 2 * i >= n then noise else 0) - nearest
       in U.zipWith (\x y -> x + times * y) v row

-- The sums and differences, shorter than the limit, of points that lie near the centre's direction.
bucket :: V.Vector Point -> Int -> Point -> [Point]
bucket database limit centre =
  [ point (U.zipWith (if overlap > 0 then (-) else (+)) u v)
  | Point a u : others <- tails members
  , Point b v <- others
  , let overlap = inner u v
  , a + b - 2 * abs overlap < limit
  ]
  where
    members = V.toList (V.filter near database)
    near (Point a u) = let x = inner u (coordinates centre) in 8 * x * x > a * norm centre

sieve :: Int -> Int -> Set.Set Point -> Int -> Set.Set Point
sieve size buckets points seed = Set.take size (foldl' (flip Set.insert) points (concat found))
  where
    database = V.fromList (Set.toList points)
    centres = map (database V.!) (take buckets (unfoldr (Just . randomR (0, V.length database - 1)) (mkStdGen seed)))
    found = parMap rdeepseq (Set.toList . foldl' keep Set.empty . bucket database (norm (V.last database))) centres
    -- No bucket gives more than its share of a new database.
    keep best p = if p `Set.member` points then best else Set.take (size `div` buckets) (Set.insert p best)

main :: IO ()
main = do
  [n, size, buckets, rounds] <- map read <$> getArgs
  let rows = basis n
      start = Set.fromList (filter ((> 0) . norm) (map (sample n rows) [1000 .. 999 + size] `using` parListChunk 500 rseq))
      step points k = do
        let next = sieve size buckets points k
        when (k `mod` 10 == 0) $ printf "round %d: squared lengths %d to %d\n" k (norm (Set.findMin next)) (norm (Set.findMax next))
        return $! next
  final <- foldM step start [1 .. rounds]
  print (U.toList (coordinates (Set.findMin final)))
