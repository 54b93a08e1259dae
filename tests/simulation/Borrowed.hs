-- Each spark goes round one list of dear thunks, from a place of its own, so it keeps needing the root's node.
import Control.Parallel
import Control.Parallel.Strategies

churn :: Int -> Int -> Int
churn 0 x = x
churn n x = churn (n - 1) $! (x * 48271 + 1) `rem` 2147483647

main :: IO ()
main = length items `pseq` print (parMap rseq (\k -> sum (drop k items ++ take k items)) [0, 10 .. 50])
  where
    items = map (churn 60000) [1 .. 60]
