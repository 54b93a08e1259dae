-- Argument: DEPTH. A search by levels, and then an endless loop on one thread, which needs no other node.
import Control.Parallel.Table
import Debug.Trace
import System.Environment

main :: IO ()
main = do
  [depth] <- map read <$> getArgs
  let found = sum (map size (take (depth + 1) (levels (\x -> [2 * x, 2 * x + 1]) [1 :: Int])))
  found `seq` traceIO "searched"
  print (until (< 0) (\x -> x * 48271 `rem` 2147483647) found)
