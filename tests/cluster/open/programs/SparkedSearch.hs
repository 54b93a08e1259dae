-- A fallback is sparked in case the quick method fails. It does not fail, so nothing demands the fallback, which allocates without end.
import Control.Parallel
import Control.Parallel.Search (minimise)
import Data.Bits
import System.Environment

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x `xor` (x `shiftR` 29) + k) * 6364136223846793005

-- Runs a machine, with its history, until it halts. From an odd state it never does.
halts :: Int -> Bool
{-# NOINLINE halts #-}
halts = go [] where go seen x | even x = length seen >= 0
                              | otherwise = let y = slow 20 x .|. 1 in y `seq` go (y : seen) y

main = do
  [mode, n] <- getArgs
  let start = 2 * length n + 1
      fallback | mode == "minimise" = minimise id halts (const []) start
               | otherwise = if halts start then Just start else Nothing
      quick = slow (read n) 1
  print (fallback `par` quick `pseq` if quick /= 0 then Just quick else fallback)
