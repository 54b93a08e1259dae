{-# LANGUAGE BangPatterns #-}

-- | A stable, lazy sort: a knockout tournament between the runs that are already in order.
--
-- It makes exactly the comparisons of GHC's merge sort. So the first element costs linear time, and an
-- inconsistent ordering gives the same result under both. Unlike nested lazy merges it updates no thunks between
-- the levels, and so the collector never copies the intermediate lists.
--
-- A short list whose keys are machine words is sorted at once, by insertion. Nothing can tell, since the first
-- element of two or more depends on every key.
module Lazuli.Sort (sort, sortBy, sortOn) where

import Lazuli.Ord (ranked)
import Lazuli.Prim

sort :: Ord a => [a] -> [a]
sort xs = ranked (general xs) (\rank -> ifShort (sortShort rank xs) (general xs) xs)
  where
    general list = sortBy compare list

data Keyed k a = Keyed !k a

sortOn :: Ord k => (a -> k) -> [a] -> [a]
{-# INLINE sortOn #-}
sortOn key xs = ranked general (\rank -> ifShort (sortShort (\x -> rank (key x)) xs) general xs)
  where
    general = map (\(Keyed _ x) -> x) (sortKeyed (map (\x -> Keyed (key x) x) xs))

-- | The function is given the length of a list of 2 to 64 elements.
ifShort :: (Int -> r) -> r -> [a] -> r
{-# INLINE ifShort #-}
ifShort short other xs = let count = lengthBelow 65 xs in if count > 1 then short count else other

-- | Or else 0.
lengthBelow :: Int -> [a] -> Int
{-# NOINLINE lengthBelow #-}
lengthBelow limit = go 0
  where
    go !count (_ : rest) = if count + 1 == limit then 0 else go (count + 1) rest
    go count [] = count

sortShort :: (a -> Int) -> [a] -> Int -> [a]
{-# INLINE sortShort #-}
sortShort rank list count = let !keys = newBytes (8 * count); !items = newItems count noWinner in gather 0 keys items list
  where
    gather !at !keys !items (x : rest) = sink at keys items
      where
        sink !place !ks !xs
          | place > 0, !before <- index64 ks (place - 1), before > key, Box y <- readItem xs (place - 1) =
              let !ks' = write64 ks place before; !xs' = writeItem xs place y in sink (place - 1) ks' xs'
          | otherwise = let !ks' = write64 ks place key; !xs' = writeItem xs place x in gather (at + 1) ks' xs' rest
        !key = rank x
    gather at _ items [] = listOf at items []

-- | Puts so many items before a list.
listOf :: Int -> Items a -> [a] -> [a]
{-# NOINLINE listOf #-}
listOf 0 !_ rest = rest
listOf count items rest = case readItem items (count - 1) of Box x -> listOf (count - 1) items (x : rest)

sortKeyed :: Ord k => [Keyed k a] -> [Keyed k a]
sortKeyed xs = sortBy (\(Keyed a _) (Keyed b _) -> compare a b) xs

-- | The least element of some runs, and how it won.
data Winner a = Winner a !(Path a)

-- | A winner's matches, from the last back to its own run. Each names the loser, and how that had got there.
data Path a
  = BeatLater !(Path a) a !(Path a)
  | BeatEarlier !(Path a) a !(Path a)
  | Run [a]
  | Exhausted

noWinner :: a
{-# NOINLINE noWinner #-}
noWinner = error "sort: the tournament is over"

sortBy :: (a -> a -> Ordering) -> [a] -> [a]
{-# INLINE sortBy #-}
sortBy _ [] = []
sortBy order (first : others) = case final (runs first others) of Winner x path -> x : remaining path
  where
    after a b = case order a b of GT -> True; _ -> False

    -- Stretches that are in order, or strictly against it.
    runs a [] = [Winner a (Run [])]
    runs a (b : rest)
      | after a b = falling b [a] rest
      | otherwise = rising a b [] rest

    falling a run (b : rest) | after a b = falling b (a : run) rest
    falling a run rest = found a run rest

    rising start a reversed (b : rest) | not (after a b) = rising start b (a : reversed) rest
    rising start a reversed rest = let !run = foldl (flip (:)) [a] reversed in found start run rest

    found a run rest = Winner a (Run run) : case rest of [] -> []; b : more -> runs b more

    final [only] = only
    final several = final (nextRound several)

    nextRound (Winner a p : Winner b q : rest) = let !winner = play a p b q in winner : nextRound rest
    nextRound short = short

    {-# INLINE play #-}
    play a p b q = if after a b then Winner b (BeatEarlier q a p) else Winner a (BeatLater p b q)

    -- Replays a winner's matches without it.
    replay (BeatLater path b q) = case replay path of
      Winner _ Exhausted -> Winner b q
      Winner a p -> play a p b q
    replay (BeatEarlier path a p) = case replay path of
      Winner _ Exhausted -> Winner a p
      Winner b q -> play a p b q
    replay (Run (x : rest)) = Winner x (Run rest)
    replay _ = Winner noWinner Exhausted

    remaining (Run rest) = rest
    remaining path = case replay path of
      Winner _ Exhausted -> []
      Winner x next -> x : remaining next
