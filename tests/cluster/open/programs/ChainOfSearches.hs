import Control.Parallel.Search (minimise)
import System.Environment (getArgs)

-- Each search needs the answer of the one before, and has a loser that needs its own.
data Node = Step Int | Loser | Winner Int

search :: Int -> Int
search before = answer
  where
    answer = case minimise bound solved children (Step 0) of
      Just (Winner x) -> x
      _ -> error "no winner"
    bound (Step n) = n
    bound (Winner _) = 22
    bound Loser = 23
    solved (Winner _) = True
    solved _ = False
    children (Step n) = before `seq` if n < 20 then [Step (n + 1)] else [Loser, Winner (before + 1)]
    children _ = answer `seq` []

main :: IO ()
main = getArgs >>= \[count] -> print (iterate search 0 !! read count)
