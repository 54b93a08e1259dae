{-# LANGUAGE FlexibleContexts #-}

-- Sparks inside runST that give back references, mutable arrays and actions, which are then written through.
-- Arguments: how many runSTs, the rounds of each, the sparks of a round, the size of a table, the steps of a spark.
import Control.Monad
import Control.Monad.ST
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Array.Unboxed
import Data.STRef
import System.Environment

wander :: UArray Int Int -> Int -> Int -> Int
wander table steps x
  | steps == 0 = x
  | otherwise = wander table (steps - 1) ((x * 31 + table ! (x `mod` rangeSize (bounds table))) `mod` 1000003)

-- The value passes through state of the spark's own.
relayed :: a -> a
relayed x = runST (newSTRef Nothing >>= \own -> writeSTRef own (Just x) >> maybe x id <$> readSTRef own)

play :: Int -> Int -> Int -> Int -> Int -> [Int]
play rounds sparks size steps seed = runST $ do
  counters <- mapM newSTRef [1 .. 7]
  tables <- forM [1 .. 3] $ \i -> newListArray (0, size - 1) [seed * i ..] :: ST s (STUArray s Int Int)
  forM_ [1 .. rounds] $ \number -> do
    fresh <- newSTRef number
    frozen <- freeze (tables !! (number `mod` 3))
    -- Every spark needs this cheap thunk, so nodes take copies of it.
    let favourite = counters !! (wander frozen 20 number `mod` 7)
        choose i =
          let x = wander frozen steps (seed + number * sparks + i)
              counter = favourite `seq` relayed ((favourite : fresh : counters) !! (x `mod` 9))
           in x `seq` (counter, tables !! (x `mod` 3), (x, counter == fresh), \y -> modifySTRef' counter (+ y))
        choices = parMap (evalTuple4 rseq rseq rdeepseq rseq) choose [1 .. sparks]
    forM_ choices $ \(counter, table, (x, isFresh), add) -> do
      when (isFresh /= (counter == fresh)) (error "a reference has lost its identity")
      add x
      readSTRef counter >>= writeArray table (x `mod` size)
    readSTRef fresh >>= modifySTRef' (head counters) . (+)
  (++) <$> mapM readSTRef counters <*> mapM (fmap sum . getElems) tables

main :: IO ()
main = do
  [games, rounds, sparks, size, steps] <- map read <$> getArgs
  mapM_ print (parMap rdeepseq (play rounds sparks size steps) [1 .. games])
