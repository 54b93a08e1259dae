-- Six sparks each add up a lazy list of their own, of CELLS numbers. `main` has first looked at the head of each.
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment

upTo :: Int -> Int -> [Int]
upTo from to = if from > to then [] else from : upTo (from + 1) to

main :: IO ()
main = do
  [cells] <- map read <$> getArgs
  print (parMap rseq (foldl' (+) 0) (filter (not . null) [upTo from cells | from <- [1 .. 6]]))
