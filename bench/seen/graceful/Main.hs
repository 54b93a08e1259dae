-- Counts the graceful labellings of random trees: the vertices get 0 .. n-1, so that the edges'
-- differences are 1 .. n-1. Backtracking, with sparks for the first three vertices.
-- Arguments: vertices, trees.
import Control.Parallel.Strategies
import Data.Bits
import System.Environment (getArgs)

-- For each vertex after the root, how many places before its predecessor its parent comes.
tree :: Int -> Int -> [Int]
tree n seed = zipWith mod (randoms seed) [1 .. n - 1]

labellings :: Int -> [Int] -> Int
labellings n parents = sum (parMap rseq (\l -> go (2 :: Int) parents [l] (bit l) 0) [0 .. n - 1])
  where
    go :: Int -> [Int] -> [Int] -> Int -> Int -> Int
    go _ [] _ _ _ = 1
    go depth (p : ps) labels used gaps
      | depth > 0 = sum (parMap rseq try choices)
      | otherwise = sum (map try choices)
      where
        above = labels !! p
        choices = [l | l <- [0 .. n - 1], not (testBit used l), not (testBit gaps (abs (l - above)))]
        try l = go (depth - 1) ps (l : labels) (setBit used l) (setBit gaps (abs (l - above)))

main :: IO ()
main = do
  [n, trees] <- map read <$> getArgs
  let counts = parMap rseq (labellings n . tree n) [1 .. trees]
  putStrLn ("total " ++ show (sum counts))
  putStrLn ("fewest (count, tree) " ++ show (minimum (zip counts [1 :: Int ..])))

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
