-- parAny over elements that share a fixed amount of work, and are all false.
-- Arguments: their number, and the first of those that fail at their end, or 0. Later ones fail sooner.
import Control.Parallel.Search
import Data.List (foldl')
import System.Environment (getArgs)

main :: IO ()
main = do
  [count, failing] <- map read <$> getArgs
  let fails k = failing > 0 && k >= failing
      steps k = 60000000 `div` count `div` (if fails k then k else 1)
      passes k =
        foldl' (\h i -> (31 * h + i) `rem` 1000003) k [1 .. steps k :: Int] < 0
          || fails k && error ("element " ++ show k ++ ".")
  print (parAny passes [1 .. count])
