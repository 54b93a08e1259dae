import Control.Parallel.Search (minimise)
import System.Environment (getArgs)

-- A path whose steps each cost one more. A loser that never ends costs just more than the winner, and stands left of
-- it, or of every step.
data Node = Step Int | Loser | Winner deriving (Show)

main :: IO ()
main = do
  [steps, place] <- getArgs
  let n = read steps
      bound (Step i) = i
      bound Winner = n + 2
      bound Loser = n + 3
      solved Winner = True
      solved _ = False
      children (Step i)
        | i == n = [Loser, Winner]
        | otherwise = [Loser | place == "everywhere"] ++ [Step (i + 1)]
      children _ = [Loser | any (< 0) [toInteger n ..]]
  print (minimise bound solved children (Step 0))
