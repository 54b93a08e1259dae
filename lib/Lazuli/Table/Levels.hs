{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Breadth-first search. Each shard keeps the states that it has seen as a few tries of growing sizes, unless the last
-- two levels are enough.
module Lazuli.Table.Levels (levels, levelsUndirected) where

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

-- | Writes the successors of some states, in drafts of a weight.
type Expander = Int -> [Span] -> Writer Outlet

levels :: Key s => (s -> [s]) -> [s] -> [Table s ()]
{-# INLINE levels #-}
levels next starts = levelsWith (\first -> let !box = known [first] in Runs (itemsOf [box]) NoLease noTicket) next starts

-- | Each level is the successors of the last, less that level and the one before.
levelsUndirected :: Key s => (s -> [s]) -> [s] -> [Table s ()]
{-# INLINE levelsUndirected #-}
levelsUndirected next starts = levelsWith (\_ -> Previous (Table 0 Empty NoLease)) next starts

levelsWith :: forall s. Key s => (Trie -> Past s) -> (s -> [s]) -> [s] -> [Table s ()]
{-# INLINE levelsWith #-}
levelsWith pastOf next starts = search layout expand pastOf first
  where
    layout = layoutOf (undefined :: s) ()
    {-# INLINE write #-}
    write :: s -> Draft -> Draft
    write s draft = let !keyed = putKey layout s draft in putValue layout () keyed
    add = pileDraft KeepOne rootZone layout
    first = settle KeepOne rootZone (pour write add add emptyPile 0 starts)
    expand weight part flush outlet =
      pourUpTo weight write (flush False) (flush True) outlet (6 * entriesIn part)
        [ t | Span stored from to <- part, let !block = unpacked stored
            , i <- [from .. to - 1], let !s = keyAt block i, t <- next s, differs s t ]
    differs :: s -> s -> Bool
    differs s t = case form s of
      OneWord -> toWord s /= toWord t
      _ -> True

-- | The depth of the shards, the count of states, and what is kept of them. The last outboxes stay for one more round,
-- in case a node dies before its spares have left.
data Seen s = Seen !Int !Int !(Past s) [Sent]

-- | Each shard's tries, smallest first, their leases, and the last exchange. Or else just the level before the last.
data Past s = Runs !(Items Known) !Leases !Ticket | Previous !(Table s ())

-- | A shard's new states, and all that it has seen. To enter the second would fetch it.
data Absorbed = Absorbed !Trie Known

-- | A repair brings the outer box to the maker. If that held the tries, the maker would keep a part of them, and could
-- not repair the rest again, since several levels share them.
type Known = Far (Far [Trie])

known :: [Trie] -> Known
known tries = let !inner = far tries in far inner

triesIn :: Known -> [Trie]
triesIn = near . near

-- | Likewise, so that a lost shard does not pass through the maker.
absorbed :: Trie -> Known -> Absorbed
absorbed fresh = Absorbed (stow (stow fresh))

search :: Layout -> Expander -> (Trie -> Past s) -> Trie -> [Table s ()]
{-# NOINLINE search #-}
search layout expand pastOf !first = go 0 (Seen 0 (count first) (pastOf first) []) (Table 0 first NoLease) Nothing
  where
    go !number seen level@(Table _ trie _) guess
      | count trie == 0 = abandon guess []
      | otherwise = levelNote number (count trie) `pseq` level : case step layout expand seen level guess of
          (more, fresh, next) -> go (number + 1) more fresh next

-- | The first round of an exchange, and its depth.
data Sources = Sources !Ticket !Int [Sent]

abandon :: Maybe Sources -> a -> a
abandon = maybe id (\(Sources ticket _ _) -> closing ticket)

-- | The sources of a level may have been made before its size was known. They stand, unless it wants many more.
sourcesOf :: Layout -> Expander -> Int -> Table s () -> Maybe Sources -> Sources
sourcesOf _ _ wanted _ (Just guess@(Sources _ depth _)) | wanted <= depth + 1 = guess
sourcesOf layout expand depth level guess =
  let !ticket = abandon guess (openTicket depth (level, expand))
   in Sources ticket depth (sourcesOver ticket depth level (source layout expand ticket))

step :: Layout -> Expander -> Seen s -> Table s () -> Maybe Sources -> (Seen s, Table s (), Maybe Sources)
step layout expand earlier@(Seen old total past _) level guess = keeping earlier $ keeping level $ closing ticket $
  let found = sum [count outbox | Sent _ outbox <- sent]
      !depth = if sourceDepth > 0 then sourceDepth else max least (depthFor (found `quot` 8))
      -- A few successors go with the targets that they are for, and the other shards have nothing to do.
      !target
        | sourceDepth == 0 && (depth == 0 || depthFor found == 0) =
            let !few = unite KeepOne rootZone [open rootZone (View rootZone outbox) | Sent _ outbox <- sent]
             in \zone -> case unite KeepAll zone [open zone (View rootZone few)] of
                  Empty | Just same <- unchanged zone -> Box same
                  own -> absorbing (flip id) zone (\_ novel -> novel own)
        | otherwise = \zone -> absorbing (atOwner inbox) zone (receive KeepOne ticket inbox)
      boxOf shards zone = indexItem shards (shiftRight zone (depth - old) - zoneOf old 0)
      unchanged zone = case past of
        Runs shards _ _ | depth == old, Box box <- boxOf shards zone -> Just (Absorbed Empty box)
        Runs {} -> Nothing
        Previous _ -> let !nothing = known [] in Just (Absorbed Empty nothing)
      {-# INLINE absorbing #-}
      absorbing run zone arrive = case past of
        Runs shards _ before -> case boxOf shards zone of Box box -> Box (run zone (absorb before ticket old box arrive))
        Previous previous ->
          let !a = viewOf zone level; !b = viewOf zone previous in Box (run zone (absorbBeside a b arrive))
      !inbox = inboxOf ticket sourceDepth level (source layout expand ticket) sent
      !held = case (past, leaseFor ticket inbox) of
        (Runs _ leases _, lease) -> lease <> leases
        (Previous previous, NoLease) -> leasesOf level <> leasesOf previous
        (_, lease) -> lease
      !targets = held `pseq` beginRound (forTargets ticket) depth target
      -- An owner can then expand its new states without waiting for the others.
      !next = if wanted > 0 && wanted <= depth then Just $! guessFrom layout expand depth targets else Nothing
      !results = next `pseq` endRound targets
      !fresh@(Table _ trie _) = assemble depth held [new | Absorbed new _ <- results]
      !seen = case past of
        Runs _ _ before ->
          let !boxes = itemsOf [box | Absorbed _ box <- results]
           in Seen depth (total + count trie) (Runs boxes held (if sourceDepth > 0 then ticket else before)) sent
        Previous _ -> Seen (if isSpread trie then depth else 0) 0 (Previous level) sent
   in (seen, fresh, next)
  where
    -- Many states are a reason to spread, even if the levels are small.
    least = max old (depthFor (total `quot` 1024))
    wanted = if workDepth level == 0 then 0 else max least (workDepth level)
    !(Sources ticket sourceDepth sent) = sourcesOf layout expand wanted level guess

guessFrom :: Layout -> Expander -> Int -> Round Absorbed -> Sources
guessFrom layout expand depth targets =
  let !ticket = openTicket depth targets
      task _ (Absorbed Empty _) = Sent 0 Empty
      task zone (Absorbed new _) = source layout expand ticket zone $! spans zone new
      !sources = guessAfter targets ticket depth task
   in Sources ticket depth (endRound sources)

-- | The count of an outbox that was posted only says that it may have entries.
source :: Layout -> Expander -> Ticket -> Zone -> [Span] -> Sent
source layout expand ticket zone part
  | zone == rootZone = Sent 0 (unposted (outboxOf layout expand part))
  | otherwise = case expand weight part post (Posted 0) of
      Posted posted -> Sent posted (outboxAt zone 1 (outboxOf layout expand part))
  where
    -- A small draft stays in the cache while it is dealt, but each shard's piece of it has a cost.
    weight = min (maxWeight zone) (max (maxWeight zone `quot` 4) (shiftLeft 256 (depthOf zone)))
    post isLast (Posted number) draft = Posted (postDraft ticket zone layout isLast number draft)

outboxOf :: Layout -> Expander -> [Span] -> Trie
{-# NOINLINE outboxOf #-}
outboxOf layout expand part = case expand (maxWeight (entriesIn part)) part add (Piled emptyPile) of Piled piled -> settle KeepOne rootZone piled
  where
    add _ (Piled below) draft = Piled (pileDraft KeepOne rootZone layout below draft)

-- | Gives a zone's new states, from a function that leaves the new ones of its successors.
type Arrival = Zone -> (Trie -> Trie) -> Trie

-- | It opens the two levels only if it has to subtract them, so a spare needs neither.
absorbBeside :: View -> View -> Arrival -> Zone -> Absorbed
{-# NOINLINE absorbBeside #-}
absorbBeside level previous arrive zone = absorbed fresh none
  where
    !fresh = arrive zone (\found -> without zone found [open zone previous, open zone level])
    !none = known []

-- | What has been seen is that of the zone's ancestor at some depth. The first ticket is of the exchange before.
absorb :: Ticket -> Ticket -> Int -> Known -> Arrival -> Zone -> Absorbed
{-# NOINLINE absorb #-}
absorb earlier ticket old box arrive zone = case arrive zone (\found -> without zone found before) of
  Empty | ancestor == zone -> keepingPast earlier ticket zone Nothing (Absorbed Empty box)
  fresh ->
    let !after = age (count fresh + sum (map count before)) (fresh : before)
        !kept = known after
     in keepingPast earlier ticket zone (Just before) (absorbed fresh kept)
  where
    ancestor = shiftRight zone (depthOf zone - old)
    !before = case sparedPast ticket zone of
      Just tries -> foldr onto [] tries
      Nothing -> if ancestor == zone then triesIn box else foldr share [] (triesIn box)
    share trie = onto (unite KeepAll zone [open zone (View ancestor trie)])
    -- The last levels of a search that grows fast are most of it, and are alive in any case. So they are not copied.
    age total (a : rest)
      | 8 * count a > total = onto a $! age total rest
      | otherwise = carry a rest
    age _ [] = []
    -- A merge doubles its memory for a round, so the shards should not all merge at once.
    carry !a (b : rest) | (16 + 7 * zone `mod` 16) * count a >= 14 * count b = carry (unite KeepAll zone [a, b]) rest
    carry a rest = onto a rest
    onto Empty rest = rest
    onto trie !rest = let !ready = sieved trie in ready : rest
