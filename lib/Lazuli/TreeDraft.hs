{-# LANGUAGE BangPatterns #-}

-- | A search tree that is still being built, in arrays that change in place. It takes the shape that inserting into a
-- Map would give, but copies no paths.
--
-- Nodes are numbered from 1, and a key and a value lie at their node's number. Each node has four links: its two
-- children, its size and its parent. Node 0 stands for Tip, and its first child is the root.
module Lazuli.TreeDraft (mostNodes, count, locate, addLeaf, put, linksOf, keysOf, valuesOf, unused, finished) where

import Lazuli.Balance
import Lazuli.Ord (steer)
import Lazuli.Prim

type Links = Bytes

-- | An array that is being written cannot spill, so it must be small beside the least of nodes.
mostNodes :: Int
{-# INLINE mostNodes #-}
mostNodes = 30000

child :: Links -> Int -> Int -> Int
{-# INLINE child #-}
child links at side = index32 links (4 * at + side)

weight, parent :: Links -> Int -> Int
{-# INLINE weight #-}
{-# INLINE parent #-}
weight links at = child links at 2
parent links at = child links at 3

set :: Int -> Int -> Int -> Links -> Links
{-# INLINE set #-}
set at field value links = write32 links (4 * at + field) value

root :: Links -> Int
{-# INLINE root #-}
root links = child links 0 0

count :: Links -> Int
{-# INLINE count #-}
count links = weight links (root links)

-- | The node that has a key. Or else, negated, the link from which it would hang.
locate :: Ord k => k -> Links -> Items k -> Int
{-# NOINLINE locate #-}
locate !key !links !keys = go 0
  where
    go !link = case index32 links link of
      0 -> negate link
      at | Box k <- readItem keys at -> steer key k at (\a b -> go (4 * at + fromEnum (b < a)))

-- | Hangs a new node where 'locate' has said, and restores the balance.
addLeaf :: Int -> Links -> Links
{-# NOINLINE addLeaf #-}
addLeaf !place !start =
  let !new = count start + 1
      !roomy = if 16 * new < bytesLength start then start else widerLinks start
   in climb new 1 $! set 0 (negate place) new $! set new 2 1 $! set new 3 (shiftRight (negate place) 2) roomy
  where
    climb !at !own !links
      | up == 0 = links
      | not (own `outweighs` (total - 1 - own)) = climb up total $! set up 2 total links
      | otherwise =
          let !outward = fromEnum (child links up 1 == at)
              !inner = child links at (1 - outward)
              !isDouble = weight links inner >= 2 * weight links (child links at outward)
              !grown = set up 2 total links
           in if isDouble then climb inner total $! lift inner $! lift inner grown else climb at total $! lift at grown
      where
        !up = parent links at
        !total = weight links up + 1

-- | Rotates a node into its parent's place.
lift :: Int -> Links -> Links
{-# NOINLINE lift #-}
lift !at !links =
  let !up = parent links at
      !top = parent links up
      !side = fromEnum (child links up 1 == at)
      !upSide = fromEnum (child links top 1 == up)
      !inner = child links at (1 - side)
      !total = weight links up
      !rest = total - weight links at + weight links inner
   in set at 2 total $! set up 2 rest $! set at 3 top $! set top upSide at $! set up 3 at $! set at (1 - side) up $!
        set inner 3 up $! set up side inner links

-- | These three make a draft of a tree, whose nodes they number in order, with room for more.
linksOf :: Map k a -> Links
{-# NOINLINE linksOf #-}
linksOf tree = let !blank = newBytes (16 * roomFor tree) in go 0 0 0 tree blank
  where
    go !above !side !before (Node n _ _ left right) !links =
      let !at = before + size left + 1
       in go at 1 at right $! go at 0 before left $! set above side at $! set at 2 n $! set at 3 above links
    go _ _ _ Tip links = links

keysOf :: Map k a -> Items k
{-# NOINLINE keysOf #-}
keysOf tree = itemsOf (\key _ -> Box key) tree

valuesOf :: Map k a -> Items a
{-# NOINLINE valuesOf #-}
valuesOf tree = itemsOf (\_ x -> Box x) tree

itemsOf :: (k -> a -> Box b) -> Map k a -> Items b
{-# INLINE itemsOf #-}
itemsOf pick tree = let !blank = newItems (roomFor tree) unused in go 0 tree blank
  where
    go !before (Node _ key x left right) !items | Box item <- pick key x =
      let !at = before + size left + 1 in go at right $! go before left $! writeItem items at item
    go _ Tip items = items

roomFor :: Map k a -> Int
roomFor tree = 2 * size tree + 8

unused :: a
{-# NOINLINE unused #-}
unused = error "a draft has no such node"

widerLinks :: Links -> Links
widerLinks !links = let !blank = newBytes (2 * bytesLength links) in moveBytes blank 0 links 0 (bytesLength links)

-- | Writes an item, which may be the first beyond the end.
put :: Items a -> Int -> a -> Items a
{-# NOINLINE put #-}
put !items !at x = let !roomy = if at < itemCount items then items else widerItems items in writeItem roomy at x

widerItems :: Items a -> Items a
widerItems !items = let !blank = newItems (2 * itemCount items) unused in go 0 blank
  where
    go !at !wider
      | at == itemCount items = wider
      | Box x <- readItem items at = go (at + 1) $! writeItem wider at x

finished :: Links -> Items k -> Items a -> Map k a
{-# NOINLINE finished #-}
finished !links !keys !values = go (root links)
  where
    go 0 = Tip
    go at | Box key <- readItem keys at, Box x <- readItem values at =
      Node (weight links at) key x (go (child links at 0)) (go (child links at 1))
