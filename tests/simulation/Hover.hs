-- Keeps a list of N cells, which it reads only at the end. Meanwhile it makes ROUNDS short ones, each of which grows old.
import Control.Parallel (pseq)
import Data.List (foldl')
import System.Environment

made :: Int -> Int -> [Int]
{-# NOINLINE made #-}
made n seed = foldl' (flip (:)) [] [seed .. seed + n]

main :: IO ()
main = do
  [n, rounds] <- map read <$> getArgs
  let kept = made n 0
      turn (total, before) i = let next = made 6000 i; more = total + sum before in next `pseq` more `pseq` (more, next)
  kept `pseq` print (fst (foldl' turn (0, []) [1 .. rounds]))
  print (sum kept)
