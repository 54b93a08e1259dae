-- A search of three nodes. The loser's test never ends, and allocates slowly. The search ends in about 0.2 s.
import Control.Parallel.Search (minimise)
import Data.Bits
import Debug.Trace
import System.Environment

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x `xor` (x `shiftR` 29) + k) * 6364136223846793005

-- Runs a machine, with its history, until it halts. From an odd state it never does.
halts :: Int -> Bool
halts = go [] where go seen x | even x = length seen >= 0
                              | otherwise = let y = slow 200 x .|. 1 in y `seq` go (y : seen) y

data Tree = Node { cost :: Int, seed :: Int, good :: Bool, kids :: [Tree] }

node :: Int -> Int -> [Tree] -> Tree
{-# NOINLINE node #-}
node c s = Node c s (halts s)

main = do
  [mode, n] <- getArgs
  let t = Node 0 0 False [node 5 (2 * length mode + 1) [], node 1 2 []]
      test = if mode == "field" then good else \x -> cost x > 0 && halts (seed x)
  print (cost <$> minimise cost test kids t)
  traceIO "the search has ended"
  print (slow (read n) 1) -- Other work, which allocates nothing.
  print (map cost (kids t))
