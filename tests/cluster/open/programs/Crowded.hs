-- Arguments: ROLE WAIT CELLS LAPS. A neighbour holds a list after a wait. A victim sparks that, and needs it later.
import Control.Parallel
import Data.List
import System.Environment

build :: Int -> Int -> [Int]
build seed n = go n []
  where go 0 xs = xs
        go k xs = let x = seed + k in x `seq` go (k - 1) (x : xs)
{-# NOINLINE build #-}

-- Holds a list of n cells, 24 bytes each, while it walks it so many times.
hold :: Int -> Int -> Int -> Int
hold seed n laps = walk laps 0
  where xs = build seed n
        walk 0 s = s
        walk k s = walk (k - 1) $! foldl' (\t x -> (t + x * k) `mod` 1000003) s xs
{-# NOINLINE hold #-}

slow :: Int -> Int -> Int
slow n seed = go n seed
  where go 0 x = x
        go k x = go (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647

main = do
  role : numbers <- getArgs
  let [wait, n, laps] = map read numbers
      later = hold 1 n laps
      first = slow wait 1
  print (if role == "neighbour" then hold (first `mod` 10) n laps else later `par` (first `pseq` (first + later)))
