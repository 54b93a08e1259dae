-- In each of ROUNDS, each of SPARKS makes WORDS random numbers, and then only reads them, STEPS times.
import Control.Parallel.Strategies
import Data.Array.Unboxed
import System.Environment

walk :: Int -> Int -> Int -> Int
walk size steps seed = go steps 1
  where
    table = listArray (0, size - 1) (iterate (* 6364136223846793005) (2 * seed + 1)) :: UArray Int Int
    go 0 x = x
    go n x = go (n - 1) $! table ! (x `mod` size) + n

main :: IO ()
main = do
  [rounds, sparks, size, steps] <- map read <$> getArgs
  let next seed = sum (parMap rseq (walk size steps) [seed + spark | spark <- [1 .. sparks]]) `mod` 1000003
  mapM_ print (take rounds (tail (iterate next 0)))
