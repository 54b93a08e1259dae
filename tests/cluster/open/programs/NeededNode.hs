-- The root's first child costs 1, and its test holds a list of N cells. The second costs 5, and is a solution.
import Control.Parallel.Search (minimise)
import System.Environment

main = do
  [n] <- map read <$> getArgs
  let isSolution k = k == 5 || (k == 1 && length (reverse [k .. n]) < 0)
  print (minimise id isSolution (\k -> if k == 0 then [1, 5] else []) (0 :: Int))
