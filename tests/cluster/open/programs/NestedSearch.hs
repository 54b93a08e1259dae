-- A search of three nodes. The loser (cost 5) comes first, and its test does not end. The winner costs 1.
import Control.Parallel.Search (minimise)
import Data.Maybe
import System.Environment

collatz :: Int -> Bool -- From 0 it never reaches 1, and allocates nothing.
{-# NOINLINE collatz #-}
collatz n = n == 1 || collatz (if even n then n `div` 2 else 3 * n + 1)

search :: (Int -> Bool) -> Maybe Int
search loser = minimise id (\n -> n == 1 || (n == 5 && loser (n - 5))) (\n -> if n == 0 then [5, 1] else []) 0

main = do
  [mode] <- getArgs
  let a = search (\_ -> isJust b)                           -- Only the loser of `a` reads `b`,
      b = minimise id (\n -> a == Just n) (\n -> [n + 1]) 0 -- and `b` needs `a`. Both are Just 1.
  print $ case mode of
    "plain" -> search collatz                                            -- The loser's test is a loop.
    "nested" -> search (\z -> isJust (minimise id collatz (const []) z)) -- The same loop, inside another search.
    "mutual" -> a `seq` b
    "needed" -> b -- Its root is stuck at first, and is needed.
