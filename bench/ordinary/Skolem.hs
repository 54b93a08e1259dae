{-# LANGUAGE FlexibleContexts #-}
-- Counts Skolem and Langford sequences by backtracking in place.
-- Argument: the largest order.
module Main where

import Control.Monad
import Control.Monad.ST
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Foldable (asum)
import Data.STRef
import System.Environment
import System.IO
import Text.Printf

data Family = Skolem | Langford deriving (Show, Enum, Bounded)

data Stats = Stats { nodes :: !Int, solutions :: !Int, example :: !(Maybe [Int]) }

instance Semigroup Stats where
  Stats a b c <> Stats x y z = Stats (a + x) (b + y) (asum [c, z])
instance Monoid Stats where
  mempty = Stats 0 0 Nothing

gap :: Family -> Int -> Int
gap Skolem = id
gap Langford = succ

newRow :: Int -> ST s (STUArray s Int Int)
newRow n = newArray (1, 2 * n) 0

searchFrom :: Family -> Int -> Int -> Stats
searchFrom family n first = runST $ do
  row <- newRow n
  stats <- newSTRef mempty
  let place k i = do
        let j = i + gap family k
        free <- (\a b -> a == 0 && b == 0) <$> readArray row i <*> readArray row j
        when free $ do
          modifySTRef' stats $ \s -> s { nodes = nodes s + 1 }
          forM_ [i, j] $ \p -> writeArray row p k
          descend (k - 1)
          forM_ [i, j] $ \p -> writeArray row p 0
      descend 0 = getElems row >>= \xs -> modifySTRef' stats (<> Stats 0 1 (Just xs))
      descend k = mapM_ (place k) [1 .. 2 * n - gap family k]
  place n first
  readSTRef stats

main :: IO ()
main = do
  hSetBuffering stdout LineBuffering
  top <- read . head <$> getArgs
  forM_ [minBound ..] $ \family -> forM_ [7 .. top] $ \n -> do
    let s = mconcat (parMap rseq (searchFrom family n) [1 .. 2 * n - gap family n])
    printf "%-8s %2d %10d %7d %s\n" (show family) n (nodes s) (solutions s)
      (maybe "-" (unwords . map show) (example s))
