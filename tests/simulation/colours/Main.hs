-- Searches for any solution within each other. With four colours none succeeds, and with five some choices fail.
-- Arguments: the number of vertices, and how many of them choose in parallel.
import Control.Parallel.Search
import System.Environment (getArgs)

-- Each vertex differs from the two before it, and the last must have the fifth colour.
extends :: Int -> Int -> Int -> [Int] -> Bool
extends vertices depth colours chosen
  | length chosen == vertices = head chosen == 5
  | length chosen < depth = parAnyShowing show next options
  | otherwise = any next options
  where
    options = [colour | colour <- [1 .. colours], colour `notElem` take 2 chosen]
    next colour
      | colours > 4 && length chosen == 1 && colour < 3 = error "a choice that is not needed"
      | otherwise = extends vertices depth colours (colour : chosen)

main :: IO ()
main = do
  [vertices, depth] <- map read <$> getArgs
  mapM_ (\colours -> print (extends vertices depth colours [])) [4, 5]
