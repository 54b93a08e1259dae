{-# LANGUAGE BangPatterns #-}

-- | A search that follows the definition: by cost, and then from the left. It evaluates nothing of a node that comes
-- after the winner, so whatever fails here, never ends or fills the memory, is needed.
module Lazuli.Search.InOrder (inOrder) where

import Control.Parallel (pseq)
import Lazuli.Search.Dive (Problem (..))

inOrder :: Problem node -> Maybe node
{-# NOINLINE inOrder #-}
inOrder (Problem bound isSolution children _ root _ _) = go (single (Open minBound Root False root))
  where
    go Empty = Nothing
    go (Queue _ (Open cost path isBounded node) left right)
      | not isBounded = let own = max cost (bound node) in own `pseq` go (add (Open own path True node) others)
      | isSolution node = Just node
      | otherwise = go (branch 0 others (children node))
      where
        others = merge left right
        branch !_ !queue [] = queue
        branch index queue (child : rest) = branch (index + 1) (add (Open cost (step path index) False child) queue) rest

-- | A node waits at its parent's cost until its own is needed.
data Open node = Open !Int !Path !Bool node

-- | A depth, an index, and the parent's path, which siblings share.
data Path = Root | Step !Int !Int !Path

depth :: Path -> Int
depth Root = 0
depth (Step count _ _) = count

step :: Path -> Int -> Path
step parent index = Step (depth parent + 1) index parent

-- | No open node is above another, so the highest place at which their paths differ decides.
isLeftOf :: Path -> Path -> Bool
isLeftOf = go False
  where
    go !soFar a@(Step m i above) b@(Step n j over)
      | m > n = go soFar above b
      | m < n = go soFar a over
      | otherwise = go (if i == j then soFar else i < j) above over
    go soFar _ _ = soFar

-- | A leftist heap, with the length of its right spine.
data Queue node = Empty | Queue !Int !(Open node) !(Queue node) !(Queue node)

single :: Open node -> Queue node
single open = Queue 1 open Empty Empty

add :: Open node -> Queue node -> Queue node
add = merge . single

merge :: Queue node -> Queue node -> Queue node
merge Empty b = b
merge a Empty = a
merge a@(Queue _ x@(Open cost path _ _) left right) b@(Queue _ y@(Open other way _ _) near far)
  | cost < other || (cost == other && path `isLeftOf` way) = join x left (merge right b)
  | otherwise = join y near (merge a far)
  where
    join top one two
      | spine one >= spine two = Queue (spine two + 1) top one two
      | otherwise = Queue (spine one + 1) top two one
    spine Empty = 0
    spine (Queue count _ _ _) = count
