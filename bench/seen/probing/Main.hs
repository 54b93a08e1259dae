-- The cheapest way to find a leak in a pipe, in the worst case. Digging at a joint has its own price, plus
-- a charge for draining the stretch in doubt, and tells on which side the leak is. The minimax value of
-- every stretch is an entry of one lazy memo array, which sparks force from short stretches to long ones.
-- Arguments: joints, seed.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Vector.Unboxed as U
import System.Environment (getArgs)

-- The cost for the whole pipe, the first joint to dig at, and the sum of all stretches' costs.
plan :: U.Vector Int -> (Int, Int, Int)
plan price = total `seq` (value 0 n, snd (minimum [(dig 0 n k, k) | k <- [0 .. n - 1]]), total)
  where
    n = U.length price
    memo = listArray (0, n) [listArray (i, n) [best i j | j <- [i .. n]] | i <- [0 .. n]]
    value :: Int -> Int -> Int
    value i j = memo ! i ! j
    best i j | i == j = 0
             | otherwise = (j - i) + foldl' min maxBound [dig i j k | k <- [i .. j - 1]]
    dig i j k = price U.! k + max (value i k) (value (k + 1) j)
    stretches len = [value i (i + len) | i <- [0 .. n - len]] `using` parListChunk 16 rseq
    total = foldl' (+) 0 [sum (stretches len) | len <- [1 .. n]]

main :: IO ()
main = do
  [n, seed] <- map read <$> getArgs
  let (cost, first, total) = plan (U.fromList [100 + r `mod` 900 | r <- take n (randoms seed)])
  putStrLn ("worst case " ++ show cost ++ ", digging first at " ++ show first)
  putStrLn ("all stretches " ++ show total)

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
