-- workloads/visited with the data structures of visited.cc.
import Reach
import Step
import System.Environment

main :: IO ()
main = do
  [n, _] <- map read <$> getArgs
  print (reach (next n))
