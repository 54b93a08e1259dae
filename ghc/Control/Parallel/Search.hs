-- | Lazuli's Control.Parallel.Search for GHC: @ghc -iTHIS-FOLDER Main.hs@.
--
-- This is the plain definition. It takes nodes in order, by cost and then from the left, on one core, and keeps
-- every open node in memory.
module Control.Parallel.Search (minimise, minimiseShowing, minimiseSorted) where

import Control.Exception
import Data.List (foldl')
import GHC.Conc (pseq)
import System.IO.Unsafe (unsafePerformIO)

-- | A node waits at its parent's cost until its own is needed. So whatever fails is the winner.
data Open node = Unbounded node | Bounded node

minimise :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimise bound isSolution children root = search (One minBound (Unbounded root))
  where
    search None = Nothing
    search row = either Just search (step row)

    -- Gives the first node if it is a solution, and otherwise puts what follows from it in its place.
    step None = Right None
    step (Fork _ _ l r)
      | least l <= least r = step l >>= \new -> Right $! append new r
      | otherwise = step r >>= \new -> Right $! append l new
    step (One cost (Unbounded node)) = let own = max cost (now (bound node)) in own `pseq` Right (One own (Bounded node))
    step (One cost (Bounded node))
      | now (isSolution node) = Left node
      | otherwise = Right $! foldl' append None (map (One cost . Unbounded) (children node))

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

-- | The open nodes from left to right, as the leaves of a balanced tree. A fork has its height and its least cost.
data Row a = None | One !Int a | Fork !Int !Int !(Row a) !(Row a)

height, least :: Row a -> Int
height (Fork h _ _ _) = h
height _ = 0
least (Fork _ cost _ _) = cost
least (One cost _) = cost
least None = maxBound

append :: Row a -> Row a -> Row a
append None b = b
append a None = a
append a b
  | Fork h _ l r <- a, h > height b + 1 = balanced l (append r b)
  | Fork h _ l r <- b, h > height a + 1 = balanced (append a l) r
  | otherwise = fork a b
  where
    balanced x y
      | Fork h _ l r <- x, h > height y + 1 = case r of
          Fork k _ p q | k > height l -> fork (fork l p) (fork q y)
          _ -> fork l (fork r y)
      | Fork h _ l r <- y, h > height x + 1 = case l of
          Fork k _ p q | k > height r -> fork (fork x p) (fork q r)
          _ -> fork (fork x l) r
      | otherwise = fork x y
    fork x y = Fork (1 + max (height x) (height y)) (min (least x) (least y)) x y
