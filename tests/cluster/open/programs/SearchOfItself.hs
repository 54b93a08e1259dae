-- A mistake in a table of searches: entry 3 reads itself. GHC says <<loop>>.
import Control.Parallel.Search (minimise)
import Data.Array
import Data.List (find)
import System.Environment

main = do
  [mode] <- getArgs
  let first test | mode == "minimise" = minimise id test (\n -> [n + 1]) 0
                 | otherwise = find test [0 ..]
      table = listArray (0, 3) (Just 0 : [first (\n -> Just n > table ! (if i == 3 then i else i - 1)) | i <- [1 .. 3]]) :: Array Int (Maybe Int)
  print (table ! 3)
