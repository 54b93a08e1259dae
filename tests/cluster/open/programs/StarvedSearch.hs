-- `big` is a healthy search, and is sparked. Each `small` has a loser (cost 5) whose test never ends, and allocates nothing.
-- Mode `table` reads those tests from a memo table. Mode `call` makes the same endless calls without it.
import Control.Parallel
import Control.Parallel.Search (minimise)
import Data.Array
import Data.Bits
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)
slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! mix x k

halts :: Int -> Bool
{-# NOINLINE halts #-}
halts x = slow (-1) x == 0

main = do
  [mode, depth] <- getArgs
  let d = read depth :: Int
      table = listArray (0, 9) [halts (i + d) | i <- [0 .. 9]] :: Array Int Bool
      test i n = n == 1 || (n == 5 && if mode == "table" then table ! (i `mod` 4) else halts i)
      small i = minimise id (test i) (\n -> if n == 0 then [5, 1] else []) 0
      big = fmap (\(c, _, _) -> c) $ minimise (\(c, _, _) -> c) (\(_, l, _) -> l >= d)
              (\(c, l, k) -> [(c + slow 2000 j `mod` 20, l + 1, j) | i <- [0 .. 2], let j = mix k i]) (0, 0, 1)
  big `par` print (map small [0 .. 7])
  print big
  print (bounds table, small 9)
