-- Uncapacitated facility location: which depots to open, so that rent plus every customer's distance to
-- the nearest open depot is least. Each of several random scenarios is solved exactly with `minimise`.
-- Arguments: sites, customers, scenarios.
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import System.Environment (getArgs)

-- Sites below `next` are decided.
data Node = Node {next :: !Int, opened :: [Int], rentPaid :: !Int}

points :: [Int] -> [(Int, Int)]
points (x : y : rest) = (x `mod` 1000, y `mod` 1000) : points rest
points _ = []

solve :: Int -> Int -> Int -> (Int, Int)
solve n m seed = maybe (0, 0) (\s -> (bound s, length (opened s))) (minimise bound ((== n) . next) branch (Node 0 [] 0))
  where
    (sites, customers) = splitAt n (take (n + m) (points (randoms seed)))
    rent = U.fromList [m * (12 + r `mod` 6) | r <- take n (randoms (seed + 7777))]
    dist = V.fromList [U.fromList [abs (x - a) + abs (y - b) | (a, b) <- customers] | (x, y) <- sites]
    far = U.replicate m 2000
    undecided = V.scanr (U.zipWith min) far dist
    branch (Node k open paid) = [Node (k + 1) open paid, Node (k + 1) (k : open) (paid + rent U.! k)]
    -- Either all undecided depots are free, or each saves as much as it would alone.
    bound (Node k open paid) = paid + max rentFree (U.sum served - sum (map saving [k .. n - 1]))
      where
        served = foldr (U.zipWith min . (dist V.!)) far open
        rentFree = U.sum (U.zipWith min served (undecided V.! k))
        saving i = max 0 (U.sum (U.zipWith (\s d -> max 0 (s - d)) served (dist V.! i)) - rent U.! i)

main :: IO ()
main = do
  [n, m, scenarios] <- map read <$> getArgs
  let (costs, counts) = unzip (parMap rdeepseq (solve n m) [1 .. scenarios])
  putStrLn ("costs " ++ show costs)
  putStrLn ("depots " ++ show counts)

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
