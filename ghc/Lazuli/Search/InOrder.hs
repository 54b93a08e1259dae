-- | A search that follows the definition: by cost, and then from the left. It evaluates nothing of a node that comes
-- after the winner, so whatever fails here, never ends or fills the memory, is needed.
--
-- Both GHC and Lazuli compile this file: lib/ has a link to it.
module Lazuli.Search.InOrder (inOrder) where

import Data.List (foldl')
import GHC.Conc (pseq)

-- | A node waits at its parent's cost until its own is needed.
data Open node = Unbounded node | Bounded node

inOrder :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
{-# NOINLINE inOrder #-}
inOrder bound isSolution children root = search (One minBound (Unbounded root))
  where
    search None = Nothing
    search row = either Just search (step row)

    -- Gives the first node if it is a solution, and otherwise puts what follows from it in its place.
    step None = Right None
    step (Fork _ _ l r)
      | least l <= least r = step l >>= \new -> Right $! append new r
      | otherwise = step r >>= \new -> Right $! append l new
    step (One cost (Unbounded node)) = let own = max cost (bound node) in own `pseq` Right (One own (Bounded node))
    step (One cost (Bounded node))
      | isSolution node = Left node
      | otherwise = Right $! foldl' append None (map (One cost . Unbounded) (children node))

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
