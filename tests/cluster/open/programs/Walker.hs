-- Holds N numbers, and walks them R times. N = 0 grows for ever.
import Control.Parallel.Strategies (parMap, rseq)
import Data.List (foldl')
import System.Environment (getArgs)
main :: IO ()
main = do
  [n, rounds, k] <- map read <$> getArgs
  let work i = let xs = iterate (+1) i; ys = if n == 0 then xs else take n xs
               in length ys `seq` foldl' (\t r -> foldl' (\a x -> (a + x * r) `mod` 1000003) t ys) 0 [1 .. rounds] :: Int
  print (if k == 0 then work 1 else sum (parMap rseq work [1 .. k]))
