-- | Lazuli's Control.Parallel.Search for GHC: @ghc -iTHIS-FOLDER Main.hs@.
--
-- This is the plain definition. It takes nodes in order, by cost and then from the left, on one core, and keeps
-- every open node in memory.
module Control.Parallel.Search (minimise, minimiseShowing, minimiseSorted) where

import Control.Exception (evaluate)
import Lazuli.Search.InOrder (inOrder)
import System.IO.Unsafe (unsafePerformIO)

minimise :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimise bound isSolution = inOrder (now . bound) (now . isSolution)

minimiseShowing :: (node -> String) -> (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimiseShowing _ = minimise

-- | 'minimise', where a child's bound counts as at least that of each earlier sibling. So the first child that is pruned
-- ends its list, which may be infinite.
minimiseSorted :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimiseSorted bound isSolution children root =
  head <$> minimise (ofFirst minBound bound) (ofFirst False isSolution) branches [root]
  where
    -- A list stands for its first node. The later siblings hang below that, so they inherit its cost.
    branches [] = []
    branches (node : later) = [children node, later]
    ofFirst none _ [] = none
    ofFirst _ f (node : _) = f node

-- | Keeps the optimiser from raising another error in its place.
now :: a -> a
{-# NOINLINE now #-}
now = unsafePerformIO . evaluate
