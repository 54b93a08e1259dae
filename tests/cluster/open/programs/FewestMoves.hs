import Control.Parallel.Search (minimise)
import System.Environment (getArgs)

-- An infinite tree of cheap nodes, whose solution is at the far right of its level.
main :: IO ()
main = do
  [depth] <- map read <$> getArgs
  let moves x = [3 * x + 1, 5 * x + 2 :: Int]
      goal = iterate (last . moves) 1 !! depth
      children (count, x) = [(count + 1, y) | y <- moves x]
  print (fst <$> minimise fst ((== goal) . snd) children (0, 1))
