{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Breadth-first search. Each shard keeps the states that it has seen as a few tries of growing sizes.
module Lazuli.Table.Levels (levels) where

import Control.Parallel (pseq)
import Lazuli.Flat (Draft)
import Lazuli.Key
import Lazuli.Prim
import Lazuli.Table.Block
import Lazuli.Table.Rounds
import Lazuli.Table.Trie

-- | Tells the job's status of a level's number and size.
foreign import prim "LevelNote" levelNote :: Int -> Int -> Int

-- | Where the successors of some states have gone so far.
data Outlet = Posted !Int | Piled !Pile

-- | Writes the successors of some states. The function takes each draft, and is told whether that is the last.
type Expander = (Bool -> Outlet -> Draft -> Outlet) -> Outlet -> [Span] -> Outlet

levels :: forall s. Key s => (s -> [s]) -> [s] -> [Table s ()]
{-# INLINE levels #-}
levels next starts = search layout expand first
  where
    layout = layoutOf (undefined :: s) ()
    {-# INLINE write #-}
    write :: s -> Draft -> Draft
    write s draft = let !keyed = putKey layout s draft in putValue layout () keyed
    add = pileDraft KeepOne rootZone layout
    first = settle KeepOne rootZone (pour write add add emptyPile 0 starts)
    expand flush outlet part =
      pour write (flush False) (flush True) outlet (6 * entriesIn part)
        [t | Span block from to <- part, i <- [from .. to - 1], let !s = keyAt block i, t <- next s, differs s t]
    differs :: s -> s -> Bool
    differs s t = case form s of
      OneWord -> toWord s /= toWord t
      _ -> True

-- | The depth of the shards, the count of states, and each shard's tries, smallest first. The last outboxes
-- stay for one more round, in case a node dies before its spares have left.
data Seen = Seen !Int !Int !(Items (Far [Trie])) !Leases [Sent]

-- | A shard's new states, and all that it has seen. To enter the second would fetch it.
data Absorbed = Absorbed !Trie (Far [Trie])

search :: Layout -> Expander -> Trie -> [Table s ()]
{-# NOINLINE search #-}
search layout expand !first =
  let !box = far [first] in go 0 (Seen 0 (count first) (itemsOf [box]) NoLease []) (Table 0 first NoLease)
  where
    go !number seen level@(Table _ trie _)
      | count trie == 0 = []
      | otherwise = levelNote number (count trie) `pseq` level : case step layout expand seen level of
          (more, fresh) -> go (number + 1) more fresh

step :: Layout -> Expander -> Seen -> Table s () -> (Seen, Table s ())
step layout expand earlier@(Seen old total shards leases _) level =
  keeping earlier $ withTicket sourceDepth $ \ticket ->
  let sent = overSpans ticket sourceDepth level (Sent 0 Empty) (source layout expand ticket)
      found = sum [count outbox | Sent _ outbox <- sent]
      !depth = if sourceDepth > 0 then sourceDepth else max least (depthFor (found `quot` 8))
      before zone = indexItem shards (shiftRight zone (depth - old) - zoneOf old 0)
      -- A few successors go with the targets that they are for, and the other shards have nothing to do.
      !target
        | sourceDepth == 0 && (depth == 0 || depthFor found == 0) =
            let !few = unite KeepOne rootZone [open rootZone (View rootZone outbox) | Sent _ outbox <- sent]
             in \zone -> case (before zone, unite KeepAll zone [open zone (View rootZone few)]) of
                  (Box box, Empty) | depth == old -> Box $! Absorbed Empty box
                  (Box box, !own) -> Box (absorb noTicket old box zone own)
        | otherwise = \zone ->
            case before zone of Box box -> Box (absorb ticket old box zone (receive KeepOne inbox zone))
      !inbox = inboxOf ticket sent
      !held = leaseFor ticket inbox <> leases
      !results = held `pseq` overZones (forTargets ticket) depth target
      !fresh@(Table _ trie _) = assemble depth held [new | Absorbed new _ <- results]
      !seen = Seen depth (total + count trie) (itemsOf [box | Absorbed _ box <- results]) held sent
   in (seen, fresh)
  where
    -- Many states are a reason to spread, even if the levels are small.
    least = max old (depthFor (total `quot` 1024))
    sourceDepth = if workDepth level == 0 then 0 else max least (workDepth level)

-- | The count of an outbox that was posted only says that it may have entries.
source :: Layout -> Expander -> Ticket -> Zone -> [Span] -> Sent
source layout expand ticket zone part
  | zone == rootZone = Sent 0 (stow (outboxOf layout expand part))
  | otherwise = case expand post (Posted 0) part of
      Posted posted -> Sent posted (outboxAt zone 1 (outboxOf layout expand part))
  where
    post isLast (Posted number) draft = Posted (postDraft ticket zone layout isLast number draft)

outboxOf :: Layout -> Expander -> [Span] -> Trie
{-# NOINLINE outboxOf #-}
outboxOf layout expand part = case expand add (Piled emptyPile) part of Piled piled -> settle KeepOne rootZone piled
  where
    add _ (Piled below) draft = Piled (pileDraft KeepOne rootZone layout below draft)

-- | What has been seen is that of the zone's ancestor at some depth.
absorb :: Ticket -> Int -> Far [Trie] -> Zone -> Trie -> Absorbed
{-# NOINLINE absorb #-}
absorb ticket old box zone found = case spared ticket zone (without zone found before) of
  Empty | ancestor == zone -> Absorbed Empty box
  fresh -> let !after = carry fresh before; !kept = far after in Absorbed (stow fresh) kept
  where
    ancestor = shiftRight zone (depthOf zone - old)
    !before = if ancestor == zone then near box else foldr share [] (near box)
    share trie !rest = let !own = unite KeepAll zone [open zone (View ancestor trie)] in own : rest
    -- A merge doubles its memory for a round, so the shards should not all merge at once.
    carry !a (b : rest) | (16 + 7 * zone `mod` 16) * count a >= 8 * count b = carry (unite KeepAll zone [a, b]) rest
    carry a rest = a : rest
