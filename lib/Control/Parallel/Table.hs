{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Finite maps and breadth-first search over every thread and node, with one answer whatever the timing.
--
-- docs/tables.md has their meaning. The loops that call a program's functions are inlined here, and all else is shared.
module Control.Parallel.Table
  ( Key, Table
    -- * Making
  , empty, fromList, fromListWith
    -- * Changing
  , regroup, mapWithKey, filterWithKey, unionWith, intersectionWith, difference, smallest
    -- * Reading
  , size, lookup, member, toList, keys, elems, reduce
    -- * Searching
  , levels, levelsUndirected, shortestPath
  ) where

import Control.DeepSeq (NFData (..))
import Control.Parallel (pseq)
import Data.List (foldl')
import Data.Maybe (isJust)
import Lazuli.Flat (Draft)
import Lazuli.Key
import Lazuli.Prim (Box (..))
import Lazuli.Table.Block
import Lazuli.Table.Levels
import Lazuli.Table.Ranks
import Lazuli.Table.Rounds
import Lazuli.Table.Trie
import Prelude hiding (lookup)

instance NFData (Table k v) where
  rnf !_ = ()

instance (Key k, Key v, Show k, Show v) => Show (Table k v) where
  showsPrec precedence table = showParen (precedence > 10) (showString "fromList " . shows (toList table))

empty :: Table k v
empty = Table 0 Empty NoLease

-- | A key's last value counts.
fromList :: (Key k, Key v) => [(k, v)] -> Table k v
{-# INLINE fromList #-}
fromList pairs = fromListWith const pairs

fromListWith :: forall k v. (Key k, Key v) => (v -> v -> v) -> [(k, v)] -> Table k v
{-# INLINE fromListWith #-}
fromListWith combine pairs = Table 0 (settle (Combine merge) rootZone (pour putPair add add emptyPile 0 pairs)) NoLease
  where
    merge = combineRepeats (undefined :: k) combine
    add = pileDraft (Thin merge) rootZone (layoutOf (undefined :: k) (undefined :: v))

putPair :: (Key k, Key v) => (k, v) -> Draft -> Draft
{-# INLINE putPair #-}
putPair (k, v) draft = let !keyed = putKey (layoutOf k v) k draft in putValue (layoutOf k v) v keyed

-- | From entries that are in order, and have different keys.
build :: Zone -> Layout -> (a -> Draft -> Draft) -> Int -> [a] -> Trie
{-# INLINE build #-}
build zone layout write expected items = settle KeepAll zone (pour write add add emptyPile expected items)
  where
    add = pileDraft KeepAll zone layout

entries :: (Block -> Int -> a) -> [Span] -> [a]
{-# INLINE entries #-}
entries entry part = [entry block i | Span stored from to <- part, let !block = unpacked stored, i <- [from .. to - 1]]

apply :: (Key k, Key v) => (k -> v -> a) -> Block -> Int -> a
{-# INLINE apply #-}
apply f block i = let !k = keyAt block i; !v = valueAt block i in f k v

regroup ::
  forall k v j w. (Key k, Key v, Key j, Key w) => (w -> w -> w) -> (k -> v -> [(j, w)]) -> Table k v -> Table j w
{-# INLINE regroup #-}
regroup combine f table = exchange merge (layoutOf (undefined :: j) (undefined :: w)) write table
  where
    merge = combineRepeats (undefined :: j) combine
    write part flush start =
      pour putPair (flush False) (flush True) start (16 * entriesIn part) (concat (entries (apply f) part))

exchange :: (Block -> Block) -> Layout -> ([Span] -> Writer Outflow) -> Table k v -> Table j w
{-# NOINLINE exchange #-}
exchange merge layout write table = keeping table $ withTicket sourceDepth $ \ticket ->
  let source zone part = postPairs (Thin merge) layout ticket zone (write part)
      sent = sourcesOver ticket sourceDepth table source
      !inbox = inboxOf ticket sourceDepth table source sent
      !depth = max sourceDepth (depthFor (sum [count outbox | Sent _ outbox <- sent] `quot` 4))
      !lease = leaseFor ticket inbox
      target zone = Box (atOwner inbox zone (\own -> stow (receive (Combine merge) ticket inbox own id)))
   in lease `pseq` assemble depth lease (overZones (forTargets ticket) depth target)
  where
    sourceDepth = workDepth table

-- | Keeps every key in its zone.
inPlace :: (Zone -> [Span] -> Trie) -> Table k v -> Table k w
{-# NOINLINE inPlace #-}
inPlace work table@(Table _ _ leases) =
  assemble depth leases (overSpans noTicket depth table Empty (\zone part -> stow (work zone part)))
  where
    depth = workDepth table

mapWithKey :: forall k v w. (Key k, Key v, Key w) => (k -> v -> w) -> Table k v -> Table k w
{-# INLINE mapWithKey #-}
mapWithKey f table = inPlace (\zone part -> build zone layout write (3 * entriesIn part) (entries (,) part)) table
  where
    layout = layoutOf (undefined :: k) (undefined :: w)
    write (block, i) draft = let !keyed = copyKey layout block i draft in putValue layout (apply f block i) keyed

filterWithKey :: (Key k, Key v) => (k -> v -> Bool) -> Table k v -> Table k v
{-# INLINE filterWithKey #-}
filterWithKey keep table = filterAt (apply keep) table

filterAt :: forall k v. (Key k, Key v) => (Block -> Int -> Bool) -> Table k v -> Table k v
{-# INLINE filterAt #-}
filterAt keep table = inPlace (\zone part -> build zone layout write (entriesIn part) (entries (,) part)) table
  where
    layout = layoutOf (undefined :: k) (undefined :: v)
    write (block, i) draft
      | keep block i = let !keyed = copyKey layout block i draft in copyValue layout block i keyed
      | otherwise = draft

-- | So many entries of least rank. The table's order breaks ties.
smallest :: (Key k, Key v, Ord o) => Int -> (k -> v -> o) -> Table k v -> Table k v
{-# INLINE smallest #-}
smallest wanted rank table = leastOf (Ranking sample split) wanted table
  where
    sample gap part = sampleOf (apply rank) gap part
    split isLower mark rest = filterAt (\block i -> isUpTo mark (apply rank block i) block i == isLower) rest

-- | Works on two tables zone by zone, where the test says of their counts that there may be a result.
zipped :: (Bool -> Bool -> Bool) -> (Zone -> Trie -> Trie -> Trie) -> Table k a -> Table k b -> Table k c
{-# NOINLINE zipped #-}
zipped mayHaveAny work left right =
  left `pseq` right `pseq` assemble depth (leasesOf left <> leasesOf right) (overZones noTicket depth task)
  where
    depth = max (workDepth left) (workDepth right)
    task zone = case (viewOf zone left, viewOf zone right) of
      (a@(View _ first), b@(View _ second))
        | mayHaveAny (count first > 0) (count second > 0) -> Box (stow (work zone (open zone a) (open zone b)))
        | otherwise -> Box Empty

unionWith :: forall k v. (Key k, Key v) => (v -> v -> v) -> Table k v -> Table k v -> Table k v
{-# INLINE unionWith #-}
unionWith combine left right = zipped (||) (\zone a b -> unite tidy zone [b, a]) left right
  where
    tidy = Combine (combineRepeats (undefined :: k) combine)

intersectionWith :: forall k a b c. (Key k, Key a, Key b, Key c) => (a -> b -> c) -> Table k a -> Table k b -> Table k c
{-# INLINE intersectionWith #-}
intersectionWith combine left right = zipped (&&) (\zone a b -> unite (Rewrite matches) zone [a, b]) left right
  where
    layout = layoutOf (undefined :: k) (undefined :: c)
    matches !block = let !blank = begin (countOf block) in go 1 blank
      where
        go !i !draft
          | i >= countOf block = sortDraft Keep layout draft
          | isSameKey block (i - 1) block i =
              let !a = valueAt block (i - 1)
                  !b = valueAt block i
                  !keyed = copyKey layout block i draft
                  !done = putValue layout (combine a b) keyed
               in go (i + 2) done
          | otherwise = go (i + 1) draft

difference :: Key k => Table k a -> Table k b -> Table k a
difference left right = zipped const (\zone a b -> without zone (unite KeepAll zone [a]) [b]) left right

size :: Table k v -> Int
size (Table _ trie _) = count trie

place :: Key k => k -> Table k v -> Maybe (Block, Int)
place k (Table _ trie _) = do
  let !key = single k
  blockFor (hashAt key 0) trie >>= entryFor key

lookup :: (Key k, Key v) => k -> Table k v -> Maybe v
lookup k table = place k table >>= \(block, i) -> Just $! valueAt block i

member :: Key k => k -> Table k v -> Bool
member k table = isJust (place k table)

-- | In the order of a fixed hash.
toList :: (Key k, Key v) => Table k v -> [(k, v)]
{-# INLINE toList #-}
toList (Table _ trie _) = entries (apply (,)) (allSpans trie)

keys :: (Key k, Key v) => Table k v -> [k]
{-# INLINE keys #-}
keys (Table _ trie _) = entries keyAt (allSpans trie)

elems :: (Key k, Key v) => Table k v -> [v]
{-# INLINE elems #-}
elems (Table _ trie _) = entries valueAt (allSpans trie)

reduce :: (Key k, Key v) => (a -> a -> a) -> a -> (k -> v -> a) -> Table k v -> a
{-# INLINE reduce #-}
reduce combine zero f table = total combine zero ofSpan table
  where
    ofSpan (Span stored from to) = let !block = unpacked stored in halve combine (apply f block) from to

total :: (a -> a -> a) -> a -> (Span -> a) -> Table k v -> a
{-# NOINLINE total #-}
total combine zero ofSpan table = maybe zero (combine zero) (balanced [x | Just x <- results])
  where
    results = overSpans noTicket (workDepth table) table Nothing (\_ part -> balanced (map ofSpan part))
    balanced [] = Nothing
    balanced [x] = Just $! x
    balanced xs = balanced (pairs xs)
    pairs (a : b : rest) = (a `pseq` b `pseq` combine a b) : pairs rest
    pairs rest = rest

-- | From a start to a goal, both included. It keeps the levels, and goes back through them for the path.
shortestPath :: Key s => (s -> [s]) -> (s -> Bool) -> [s] -> Maybe [s]
{-# INLINE shortestPath #-}
shortestPath next isGoal starts = go [] (levels next starts)
  where
    go _ [] = Nothing
    go before (level : rest) = case keys (filterWithKey (\s () -> isGoal s) level) of
      !goal : _ -> Just $! foldl' back [goal] before
      [] -> go (level : before) rest
    back path level = case concat (overSpans noTicket (workDepth level) level [] (\_ -> parentOf (head path))) of
      parent : _ -> parent : path
      [] -> error "shortestPath: a state has no parent"
    parentOf child part = foldr (\ !s later -> if any isChild (next s) then [s] else later) [] (entries keyAt part)
      where
        isChild = sameFlat child
