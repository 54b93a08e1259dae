-- The winner needs a shared table, which is small but slow to make. A loser needs something that allocates without end.
import Control.Parallel.Search (minimise)
import Data.Bits
import Data.List (foldl')
import qualified Data.IntMap.Strict as M
import System.Environment

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin work seed = foldl' step seed [1 .. work]
  where step a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

data Plan = Plan { name :: String, cost :: Int, feasible :: Bool, states :: Int }

-- Counts the states that a plan can reach. A bad plan has no end of them.
reach :: Bool -> Int -> Int
{-# NOINLINE reach #-}
reach grows k = go M.empty 0
  where go seen i | i < 0 = M.size seen
                  | otherwise = let s = M.insert (if grows then i else 0) k seen in s `seq` go s (i + 1)

main :: IO ()
main = do
  [mode, size, work] <- getArgs
  let n = read size
      table = M.fromList [(i, spin (read work) i) | i <- [1 .. n]]
      bad = reach (mode /= "flat") n
      plans = [Plan "root" 0 False 0, Plan "good" 1 (table M.! 1 /= 0) 1, Plan "bad" 2 (bad > 0) bad]
      children p = if name p == "root" then reverse (tail plans) else []
  if mode == "early" then print (M.size table) else pure ()
  print (name <$> minimise cost feasible children (head plans))
  print [states p | p <- plans, cost p < 2]
