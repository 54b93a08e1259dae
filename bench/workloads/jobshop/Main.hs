-- | The shortest schedule of a random job shop, by branch and bound over active schedules (Giffler and Thompson).
-- Arguments: JOBS MACHINES SEED.
module Main (main) where

import Control.Parallel.Search
import Data.Array
import Data.Bits
import Data.List
import System.Environment

-- | Its machine, its length, and the length of those that follow it in its job.
data Operation = Operation {machine :: !Int, duration :: !Int, after :: !Int}

data Job = Job {ready :: !Int, operations :: [Operation]}

data Schedule = Schedule {jobs :: [Job], free :: !(Array Int Int), order :: [Int]}

shop :: Int -> Int -> Int -> Schedule
shop count machines seed = Schedule (map job [1 .. count]) (listArray (0, machines - 1) (repeat 0)) []
  where
    draw a b c = foldl' (\h x -> (h `xor` x `xor` (h `shiftR` 29)) * 6364136223846793005 + 1) seed [a, b, c, 0] `shiftR` 20
    job j =
      let lengths = [1 + draw j m 1 `mod` 99 | m <- [1 .. machines]]
       in Job 0 (zipWith3 Operation (sortOn (\m -> draw j m 2) [0 .. machines - 1]) lengths (tail (scanr (+) 0 lengths)))

-- | No job can end sooner than its own work allows, nor any machine.
bound :: Schedule -> Int
bound schedule = maximum (map ready (jobs schedule) ++ map finish timed ++ [a + b + c | (a, b, c) <- elems loads, b > 0])
  where
    timed = concatMap (\job -> starts (ready job) (operations job)) (jobs schedule)
    starts _ [] = []
    starts time (op : ops) = let start = max time (free schedule ! machine op) in (start, op) : starts (start + duration op) ops
    finish (start, op) = start + duration op
    loads = accumArray add (maxBound, 0, maxBound) (bounds (free schedule)) [(machine op, (start, op)) | (start, op) <- timed]
    add (a, b, c) (start, op) = let (x, y, z) = (min a start, b + duration op, min c (after op)) in x `seq` y `seq` z `seq` (x, y, z)

-- | The operation that can end first, or one that competes with it for its machine. Most work left goes first.
branch :: Schedule -> [Schedule]
branch schedule = [place j start op | (j, start, op) <- sortOn (\(_, _, op) -> negate (duration op + after op)) rivals]
  where
    next = [(j, max time (free schedule ! machine op), op) | (j, Job time (op : _)) <- zip [0 ..] (jobs schedule)]
    (end, busy) = minimum [(start + duration op, machine op) | (_, start, op) <- next]
    rivals = [choice | choice@(_, start, op) <- next, machine op == busy, start < end]
    place j start op =
      Schedule
        [if i == j then Job (start + duration op) (tail (operations job)) else job | (i, job) <- zip [0 ..] (jobs schedule)]
        (free schedule // [(busy, start + duration op)])
        (j : order schedule)

main :: IO ()
main = do
  [count, machines, seed] <- map read <$> getArgs
  let found = minimise bound (all (null . operations) . jobs) branch (shop count machines seed)
  print (fmap (\schedule -> (bound schedule, reverse (order schedule))) found)
