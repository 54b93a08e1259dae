{-# LANGUAGE BangPatterns #-}

-- | How a table's work is divided, and how entries pass between shards. See docs/tables.md.
--
-- A round of depth d has a thunk for each of the 2^d zones of that depth, which that zone's owner evaluates. At depth 0
-- a table is small: it is cut into equal parts, which are ordinary sparks. Depths and parts depend on the data alone.
--
-- An exchange is two rounds. Its sources post their entries. Once the caller has seen them all end, its targets take
-- what was posted to them, or else get the same entries from the sources' outboxes.
module Lazuli.Table.Rounds
  ( Table (..), Ticket, Sent (..), Inbox, depthFor, workDepth, overZones, overSpans, assemble, viewOf
  , withTicket, noTicket, postDraft, postTries, inboxOf, receive
  ) where

import Control.Parallel (par, pseq)
import Lazuli.Flat (Draft)
import Lazuli.Prim hiding (narrow)
import Lazuli.Table.Block
import Lazuli.Table.Trie

-- A Box holds what the task must enter before it goes on. See src/table/courier.h.
foreign import prim "ShardsPlace" shardsPlace :: Items a -> Int -> Box Bool
foreign import prim "ExchangeOpen" exchangeOpen :: a -> Int
foreign import prim "ExchangeClose" exchangeClose :: Int -> a -> Int
foreign import prim "MailPost" mailPost :: Bytes -> Bytes -> Box ()
foreign import prim "MailAwait" mailAwait :: Bytes -> Box ()
foreign import prim "MailCollect" mailCollect :: Bytes -> (Int, Block)

-- | The depth at which its shards lie with their owners, and its entries.
data Table k v = Table !Int !Trie

-- | For so many entries. Shards grow with the square root, so that the pieces between any two stay about one size.
depthFor :: Int -> Int
depthFor entries
  | 4 * entries < limit = 0
  | otherwise = min 13 (max (log2 limit `quot` 4 + 1) ((log2 entries + 1) `quot` 2 - log2 limit `quot` 4))
  where
    !limit = maxWeight entries
    log2 n = 63 - leadingZeros n

workDepth :: Table k v -> Int
workDepth (Table depth trie) = max depth (depthFor (count trie))

viewOf :: Zone -> Table k v -> View
viewOf zone (Table _ trie) = narrow zone (View rootZone trie)

-- | Evaluates the elements in order, so that the first to fail is the one that counts.
inOrder :: [a] -> [a]
{-# NOINLINE inOrder #-}
inOrder xs = foldr pseq xs xs

sparked :: [a] -> [a]
{-# NOINLINE sparked #-}
sparked xs@[_] = xs
sparked xs = foldr par xs xs

-- | A round. For each zone the function gives a thunk, or a value if there is nothing to do.
overZones :: Ticket -> Int -> (Zone -> Box a) -> [a]
{-# NOINLINE overZones #-}
overZones (Ticket exchange) depth task
  | depth == 0 = inOrder thunks
  | otherwise = case shardsPlace (itemsOf thunks) exchange of
      Box isPlaced -> if isPlaced then inOrder thunks else inOrder (sparked thunks)
  where
    !thunks = go (zoneOf (depth + 1) 0 - 1) []
    go zone done = if zone < zoneOf depth 0 then done else case task zone of Box x -> go (zone - 1) (x : done)

-- | A result for each zone of a depth, or for each part of a small table. The first is for one without entries.
overSpans :: Ticket -> Int -> Table k v -> a -> (Zone -> [Span] -> a) -> [a]
{-# NOINLINE overSpans #-}
overSpans _ 0 (Table _ trie) _ work = inOrder (sparked [work rootZone part | !part <- parts (count trie) (spans rootZone trie)])
overSpans ticket depth table !nothing work = overZones ticket depth $ \zone -> case viewOf zone table of
  View _ Empty -> Box nothing
  view -> Box (work zone $! spans zone (open zone view))

-- | A few entries may be much work, so they are a part each.
parts :: Int -> [Span] -> [[Span]]
parts total = go
  where
    each = 1 + total `quot` max 17 (shiftLeft 1 (shiftRight (64 - leadingZeros total) 1))
    go [] = []
    go rest = fill each [] rest
    fill !_ done [] = [reverse done]
    fill room done (Span block from to : rest)
      | to - from < room = fill (room - (to - from)) (Span block from to : done) rest
      | otherwise = reverse (Span block from (from + room) : done) : go ([Span block (from + room) to | from + room < to] ++ rest)

-- | From the results of a round.
assemble :: Int -> [Trie] -> Table k v
{-# NOINLINE assemble #-}
assemble 0 tries = Table 0 (unite KeepAll rootZone [open rootZone (View rootZone trie) | trie <- tries])
assemble depth tries = let !trie = joined tries in Table (if isSpread trie then depth else 0) trie
  where
    joined [trie] = trie
    joined more = joined (pairs more)
    pairs (a : b : rest) = let !both = branch a b in both : pairs rest
    pairs _ = []

-- | Names one evaluation of an exchange. It is in no result.
newtype Ticket = Ticket Int

noTicket :: Ticket
noTicket = Ticket 0

-- | For an exchange whose sources have this depth.
withTicket :: Int -> (Ticket -> a) -> a
{-# NOINLINE withTicket #-}
withTicket 0 exchange = exchange noTicket
withTicket _ exchange =
  let !number = exchangeOpen exchange
      result = exchange (Ticket number)
   in result `pseq` exchangeClose number result `pseq` result

-- | How many blocks a source has posted, and its outbox, which has the same entries. What is posted is not kept: such an
-- outbox makes it again if it is opened.
data Sent = Sent !Int !Trie

label :: Int -> Int -> Int -> Int -> Int -> Bytes
{-# INLINE label #-}
label a b c d e =
  let !empty = newBytes 40; !one = write64 empty 0 a; !two = write64 one 1 b; !three = write64 two 2 c; !four = write64 three 3 d
   in write64 four 4 e

-- | Posts a source's block of this number, and gives the next number. The flag is for its last.
postDraft :: Ticket -> Zone -> Layout -> Bool -> Int -> Draft -> Int
{-# NOINLINE postDraft #-}
postDraft (Ticket exchange) zone layout isLast number draft =
  case mailPost draft (label exchange zone number layout (fromEnum isLast)) of Box room -> room `pseq` number + 1

-- | The function gives the source's entries, which are to be united in that order.
postTries :: Ticket -> Zone -> (a -> [Trie]) -> a -> Sent
{-# NOINLINE postTries #-}
postTries (Ticket 0) _ make part = Sent 0 (stow (again make part))
postTries ticket zone make part = go 0 0 (foldr blocks [] (make part))
  where
    sealed = 3
    go !number !entries [] = Sent number (if entries == 0 then Empty else Away entries (far (again make part)))
    go number entries (!block : rest) = go (postDraft ticket zone sealed (null rest) number block) (entries + countOf block) rest

again :: (a -> [Trie]) -> a -> Trie
{-# NOINLINE again #-}
again make part = unite KeepAll rootZone (make part)

-- | All that a target needs to know: the exchange, how many blocks were posted, and the outboxes.
data Inbox = Inbox !Int !Int !(Far [Trie])

inboxOf :: Ticket -> [Sent] -> Inbox
{-# NOINLINE inboxOf #-}
inboxOf (Ticket exchange) = go 0 []
  where
    go !posted !outboxes (Sent blocksPosted outbox : rest) =
      go (posted + blocksPosted) (if count outbox > 0 then outbox : outboxes else outboxes) rest
    go posted outboxes [] = let !ordered = reverse outboxes in Inbox exchange posted (far ordered)

-- | The entries for a zone. Those of one key are taken in the order of their sources, and combined only at the end.
receive :: Tidy -> Inbox -> Zone -> Trie
{-# NOINLINE receive #-}
receive tidy (Inbox exchange posted outboxes) zone
  | exchange == 0 = pull tidy outboxes zone
  | otherwise = case mailAwait (label exchange zone posted 0 0) of Box arrival -> arrival `pseq` collect 0 emptyPile
  where
    meanwhile = case tidy of
      KeepOne -> KeepOne
      _ -> KeepAll
    collect !from !taken
      | from == posted = settle tidy zone taken
      | otherwise = case mailCollect (label exchange zone posted from (fromEnum (repeatsOf tidy))) of
          (next, block) -> if next < 0 then pull tidy outboxes zone else collect next (pile meanwhile zone taken block)

-- | The sparks let it wait for all the outboxes at once.
pull :: Tidy -> Far [Trie] -> Zone -> Trie
{-# NOINLINE pull #-}
pull tidy outboxes zone = unite tidy zone (if zone == rootZone then tries else sparked tries)
  where
    tries = [open zone (View rootZone outbox) | outbox <- near outboxes]
