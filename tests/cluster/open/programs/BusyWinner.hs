-- The winner needs a shared sum, whose making holds little at a time but much in all. Losers allocate without end.
import Control.Parallel.Search (minimise)
import Data.List (foldl')
import qualified Data.IntMap.Strict as M
import System.Environment

data Plan = Plan { cost :: Int, feasible :: Bool, states :: Int }

reach :: Int -> Int
{-# NOINLINE reach #-}
reach k = go M.empty 0
  where go seen i | i < 0 = M.size seen
                  | otherwise = let s = if i `rem` 256 == 0 then M.insert i k seen else seen in s `seq` go s (i + 1)

churn :: Int -> Int -> Int
{-# NOINLINE churn #-}
churn size steps = M.size (foldl' (\table i -> M.insert (i * 7919 `mod` size) i table) M.empty [1 .. steps])

main :: IO ()
main = do
  [losers, size, steps] <- map read <$> getArgs
  let shared = churn size steps
      plans = Plan 1 (shared > 0) 1 : [let bad = reach k in Plan 2 (bad > 0) bad | k <- [1 .. losers]]
      children plan = if cost plan == 0 then reverse plans else []
  print (cost <$> minimise cost feasible children (Plan 0 False 0))
  print (shared, [states plan | plan <- plans, cost plan < 2])
