{-# LANGUAGE BangPatterns #-}

-- | Selects a table's entries of least rank, where they lie.
--
-- The maker sorts a sample, and picks two marks between which the last wanted entry probably is. It goes on with the
-- entries between those, which are about a twentieth. A bad sample costs only another step.
module Lazuli.Table.Ranks (Ranking (..), Mark, leastOf, sampleOf, isUpTo) where

import Control.Parallel (pseq)
import Data.List (sort)
import Lazuli.Prim
import Lazuli.Table.Block
import Lazuli.Table.Rounds
import Lazuli.Table.Trie

-- | An entry's rank, and its place in the table's order.
data Mark o = Mark !o !Place
  deriving (Eq, Ord)

data Place = Place !Word ![Word]
  deriving (Eq, Ord)

-- | The loops that call the program's function: 'sampleOf', and the entries that are up to a mark, or else after it.
data Ranking o k v = Ranking (Int -> [Span] -> [Mark o]) (Bool -> Mark o -> Table k v -> Table k v)

placeOf :: Block -> Int -> Place
placeOf block i = let rest = map fromIntegral (restOfKey block i) in foldr pseq (Place (fromIntegral (hashAt block i)) rest) rest

isUpTo :: Ord o => Mark o -> o -> Block -> Int -> Bool
{-# INLINE isUpTo #-}
isUpTo (Mark limit place@(Place hash _)) rank block i
  -- The mark's own rank is not compared with itself, which would evaluate all of it.
  | fromIntegral (hashAt block i) == hash && placeOf block i == place = True
  | otherwise = case compare rank limit of
      LT -> True
      EQ -> placeOf block i <= place
      GT -> False

-- | Evaluates the rank of every entry, and marks one in each so many.
sampleOf :: (Block -> Int -> o) -> Int -> [Span] -> [Mark o]
{-# INLINE sampleOf #-}
sampleOf rankAt gap part = spansFrom (gap `quot` 2) [] part
  where
    spansFrom !_ marks [] = marks
    spansFrom skip marks (Span stored from to : rest) = go skip marks from
      where
        !block = unpacked stored
        go !left !found !i
          | i == to = spansFrom left found rest
          | left > 0 = rankAt block i `pseq` go (left - 1) found (i + 1)
          | otherwise = let !mark = Mark (rankAt block i) (placeOf block i) in go (gap - 1) (mark : found) (i + 1)

leastOf :: Ord o => Ranking o k v -> Int -> Table k v -> Table k v
{-# NOINLINE leastOf #-}
leastOf (Ranking sample split) wanted whole
  | wanted <= 0 = Table 0 Empty NoLease
  | wanted >= size whole = marksOf (size whole + 1) whole `pseq` whole
  | otherwise = case nth (wanted - 1) whole of (mark, covering) -> checked (split True mark covering)
  where
    checked least = if size least == wanted then least else error "smallest: the ranks have no total order, as when one is NaN"
    size (Table _ trie _) = count trie
    marksOf gap table = overSpans noTicket (workDepth table) table [] (\_ -> sample gap)
    -- The entry with an index in the order of ranks, and a table with all up to it.
    nth index table
      | gap == 1 || size rest >= size table || size rest == 0 = (markAt 0, table)
      | otherwise = let !mark = fst (nth (index - skipped) rest) in (mark, if index < size upToHigh then upToHigh else table)
      where
        -- There are then more marks than parts.
        !few = max (8 * shiftLeft 1 (workDepth table)) (max 64 (maxWeight index `quot` 16))
        !gap = 1 + (size table - 1) `quot` few
        marks = sort (concat (marksOf gap table))
        !total = length marks
        markAt offset = marks !! max 0 (min (total - 1) (offset + if gap == 1 then index else guess))
        guess = fromInteger (toInteger index * toInteger total `quot` toInteger (size table))
        margin = 1 + shiftLeft 1 (shiftRight (64 - leadingZeros total) 1)
        (low, high) = (markAt (-margin), markAt margin)
        upToHigh = split True high table
        between = split False low upToHigh
        (skipped, rest)
          | index >= size upToHigh = (size upToHigh, split False high table)
          | index >= size upToHigh - size between = (size upToHigh - size between, between)
          | otherwise = (0, split True low upToHigh)
