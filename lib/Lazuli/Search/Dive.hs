{-# LANGUAGE BangPatterns #-}

-- | A short, pure stretch of depth-first search. Only this calls the user's functions on nodes that are new.
module Lazuli.Search.Dive (Problem (..), Todo (..), Limits (..), Dive (..), Found (..), dive, fresh, below) where

import Lazuli.Search.Board (Key (..))

data Problem node = Problem
  { boundOf :: node -> Int
  , isSolutionOf :: node -> Bool
  , childrenOf :: node -> [node]
  , diveOf :: Limits -> Int -> Int -> Int -> [node] -> Dive node
  , rootOf :: node
  , needed :: [Key] -- ^ Doubtful keys that have won. No solution comes before them, so their nodes need no attempt.
  , showOf :: Maybe (node -> String)
  }

-- | What is left to search among one node's children.
data Todo node
  = -- | The first one's index, their number, and the nodes.
    Fresh !Int !Int [node]
  | -- | A child's index and cost, and what is left among its own.
    Below !Int !Int [Todo node]

-- | The most that a node may cost, to beat the best solution and to belong to this pass; and the most levels to descend.
data Limits = Limits !Int !Int !Int

-- | Both begin with the fuel left, and a cost that all nodes cut off by the ceiling are above.
data Dive node
  = Closed !Int !Int
  | -- | With the solution that it stopped at, if any.
    Stopped !Int !Int !(Maybe (Found node)) ![Todo node]

-- | Its path begins among the siblings.
data Found node = Found !Key node

fresh :: Int -> [node] -> [Todo node]
fresh _ [] = []
fresh index nodes = let !todo = Fresh index (length nodes) nodes in [todo]

below :: Int -> Int -> [Todo node] -> [Todo node]
below _ _ [] = []
below index cost todos = [Below index cost todos]

-- | Takes the limits, the most nodes to visit, the parent's cost, the first sibling's index, and the siblings.
dive :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> Limits -> Int -> Int -> Int -> [node] -> Dive node
{-# INLINE dive #-}
dive bound isSolution children = \(Limits limit top maxLevels) fuel0 ->
  let go !_ !fuel !uncut !_ !_ [] = Closed fuel uncut
      go levels fuel uncut parent index nodes@(node : rest)
        | fuel == 0 || levels == 0 = Stopped fuel uncut Nothing (fresh index nodes)
        | cost > limit = next (fuel - 1) uncut
        | cost > top = next (fuel - 1) (min uncut (cost - 1))
        | isSolution node = Stopped (fuel - 1) uncut (Just (Found (Key cost [index]) node)) (fresh (index + 1) rest)
        | otherwise = case spine kids of
            () -> case go (levels - 1) (fuel - 1) uncut cost 0 kids of
              Closed left cut -> next left cut
              Stopped left cut found todos -> climb index cost rest left cut found todos
        where
          cost = max parent (bound node)
          kids = children node
          next left cut = go levels left cut parent (index + 1) rest
   in go maxLevels fuel0 maxBound

-- | A node whose list of children fails anywhere has no children.
spine :: [a] -> ()
spine [] = ()
spine (_ : rest) = spine rest

climb :: Int -> Int -> [node] -> Int -> Int -> Maybe (Found node) -> [Todo node] -> Dive node
{-# NOINLINE climb #-}
climb index cost rest fuel uncut found todos =
  Stopped fuel uncut (fmap longer found) (below index cost todos ++ fresh (index + 1) rest)
  where
    longer (Found (Key own path) node) = Found (Key own (index : path)) node
