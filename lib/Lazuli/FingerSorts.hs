{-# LANGUAGE BangPatterns #-}

-- | Sorting a finger tree by a pairing heap (Fredman, Sedgewick, Sleator and Tarjan 1986).
--
-- It compares the very pairs that GHC's containers 0.6.4.1 compares. That shows in where an unstable sort leaves
-- ties, and in the result of an order that is not lawful. tests/programs/library/seq_sorts.hs compares them.
module Lazuli.FingerSorts (heapSorted) where

import Lazuli.Fingers

-- | The least element with its first position, its first child, and its next sibling.
data Heap a = Heap !Int a !(Heap a) !(Heap a) | NoHeap

-- | The test says whether one element goes before another, given each with its position.
heapSorted :: (Int -> a -> Int -> a -> Bool) -> Seq a -> [a]
{-# INLINE heapSorted #-}
heapSorted before = drain . tree 0
  where
    -- The siblings of both are left out.
    meld (Heap i a as _) (Heap j b bs _)
      | before i a j b = Heap i a (Heap j b bs as) NoHeap
      | otherwise = Heap j b (Heap i a as bs) NoHeap
    meld a NoHeap = a
    meld NoHeap b = b

    tree !_ Nil = NoHeap
    tree at (Single a) = node at a
    tree at (Deep n front middle back) =
      (digit at front `meld` digit (at + n - digitWeight back) back) `meld` tree (at + digitWeight front) middle

    digit !at (One a) = node at a
    digit at (Two a b) = two at a b
    digit at (Three a b c) = three at a b c
    digit at (Four a b c d) = three at a b c `meld` node (at + weight a + weight b + weight c) d

    node !at (Item x) = Heap at x NoHeap NoHeap
    node at other = digit at (children other)

    two !at a b = node at a `meld` node (at + weight a) b
    three at a b c = two at a b `meld` node (at + weight a + weight b) c

    drain (Heap _ x child _) = let !rest = siblings child in x : drain rest
    drain NoHeap = []

    siblings a@(Heap _ _ _ b@(Heap _ _ _ later)) = (a `meld` b) `meld` siblings later
    siblings alone = alone
