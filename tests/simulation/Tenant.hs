-- Works, then holds an array that cannot be spilled while it works, and then works without it.
-- Arguments: KIB, the three lengths in thousands of steps, and how many sparks each do all that, or 0.
module Main (main) where

import Control.Monad.ST (runST)
import Control.Parallel.Strategies (parMap, rseq)
import qualified Data.Vector.Unboxed.Mutable as M
import System.Environment (getArgs)

work :: Int -> Int -> Int
work thousands = go (thousands * 1000)
  where
    go 0 x = x
    go n x = go (n - 1) $! x * 6364136223846793005 + n
{-# NOINLINE work #-}

hold :: Int -> Int -> Int -> Int
hold kib thousands seed = runST $ do
  array <- seed `seq` M.new (kib * 128)
  M.write array 0 seed
  M.read array 0 >>= \x -> M.write array 1 $! work thousands x
  (+) <$> M.read array 0 <*> M.read array 1
{-# NOINLINE hold #-}

main :: IO ()
main = do
  [kib, before, during, after, sparks] <- map read <$> getArgs
  let task seed = work after $! hold kib during $! work before seed
  print (if sparks == 0 then task 1 else sum (parMap rseq task [1 .. sparks]))
