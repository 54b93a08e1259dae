{-# LANGUAGE BangPatterns #-}

-- | How a table's work is divided, and how entries pass between shards. See docs/tables.md.
--
-- A round of depth d has a thunk for each of the 2^d zones of that depth, which that zone's owner evaluates. At depth 0
-- a table is small: it is cut into equal parts, which are ordinary sparks. Depths and parts depend on the data alone.
--
-- An exchange is two rounds. Its sources post their entries. Once the caller has seen them all end, its targets take
-- what was posted to them. One that lacks some has the sources post again, or else gets the same entries from their
-- outboxes. See Note [Posting again].
module Lazuli.Table.Rounds
  ( Table (..), Ticket, Round, Writer, Outflow, Sent (..), Inbox, Leases (..)
  , depthFor, workDepth, assemble, viewOf, keeping, beginRound, guessAfter, endRound, overZones, overSpans
  , openTicket, closing, withTicket, noTicket, forTargets
  , postDraft, postPairs, outboxAt, unposted, sourcesOver, inboxOf, atOwner, receive, leaseFor, leasesOf
  , sparedPast, keepingPast
  ) where

import Control.Parallel (par, pseq)
import Data.Maybe (fromMaybe)
import Lazuli.Flat (Draft)
import Lazuli.Prim hiding (narrow)
import Lazuli.Table.Block
import Lazuli.Table.Trie

-- A Box holds what the task must enter before it goes on. See src/table/courier.h.
foreign import prim "ShardsPlace" shardsPlace :: Items a -> Int -> Box Placement
foreign import prim "ShardFate" shardFate :: Bytes -> Int
foreign import prim "ShardReroute" shardReroute :: a -> Bytes -> Box Placement
foreign import prim "ExchangeOpen" exchangeOpen :: a -> Int
foreign import prim "ExchangeClose" exchangeClose :: Int -> a -> Int
foreign import prim "SpareLease" spareLease :: Int -> Far ()
foreign import prim "SpareKeep" spareKeep :: Items Block -> Bytes -> Box Placement
foreign import prim "SpareRecall" spareRecall :: Bytes -> Box ()
foreign import prim "MailPost" mailPost :: Bytes -> Bytes -> Box ()
foreign import prim "MailAwait" mailAwait :: Bytes -> Box ()
foreign import prim "MailCollect" mailCollect :: Bytes -> (Int, Block)
foreign import prim "MailMisses" mailMisses :: a -> Int

data Placement = AsSparks | Placed | NotYet

-- | table::Fate.
data Fate = Here | PostAgain | Elsewhere
  deriving (Enum)

-- | table::Asker.
data Asker = Source | Target | Maker | Mender | Joiner | Mended | Heir | Keeper | Idler
  deriving (Enum)

-- | The last number only keeps two questions from being shared.
question :: Asker -> Int -> Zone -> Int -> Int -> Bytes
question asker exchange zone posted = label exchange zone posted (fromEnum asker)

fateOf :: Bytes -> Fate
fateOf asked = toEnum (shardFate asked)

-- | table::Role.
asTargets, asGuess, asAgain :: Int
asTargets = 1
asGuess = 2
asAgain = 3

-- | The depth at which its shards lie with their owners, its entries, and the leases of the exchanges behind it.
data Table k v = Table !Int !Trie !Leases

-- | See Note [Spares].
data Leases = NoLease | Lease !(Far ()) | Both !Leases !Leases

instance Semigroup Leases where
  NoLease <> b = b
  a <> NoLease = a
  a <> b = Both a b

leasesOf :: Table k v -> Leases
leasesOf (Table _ _ leases) = leases

-- | For so many entries. Shards grow with the square root, so that the pieces between any two stay about one size.
depthFor :: Int -> Int
depthFor entries
  | 4 * entries < limit = 0
  | otherwise = min 13 (max (log2 limit `quot` 4 + 1) ((log2 entries + 1) `quot` 2 - log2 limit `quot` 4))
  where
    !limit = maxWeight entries
    log2 n = 63 - leadingZeros n

workDepth :: Table k v -> Int
workDepth (Table depth trie _) = max depth (depthFor (count trie))

viewOf :: Zone -> Table k v -> View
viewOf zone (Table _ trie _) = narrow zone (View rootZone trie)

-- | Evaluates the elements in order, so that the first to fail is the one that counts.
inOrder :: [a] -> [a]
{-# NOINLINE inOrder #-}
inOrder xs = foldr pseq xs xs

sparked :: [a] -> [a]
{-# NOINLINE sparked #-}
sparked xs@[_] = xs
sparked xs = foldr par xs xs

-- | Its thunks in two forms, and what has become of them, if the runtime has been asked.
data Round a = Round !Ticket !(Items a) [a] !(Maybe Placement)

-- | For each zone the function gives a thunk, or a value if there is nothing to do.
beginRound :: Ticket -> Int -> (Zone -> Box a) -> Round a
{-# NOINLINE beginRound #-}
beginRound ticket depth task =
  Round ticket items thunks (Just $! if depth == 0 then Placed else place ticket items thunks)
  where
    !thunks = thunksOf depth task
    !items = itemsOf thunks

thunksOf :: Int -> (Zone -> Box a) -> [a]
thunksOf depth task = go (zoneOf (depth + 1) 0 - 1) []
  where
    go zone done = if zone < zoneOf depth 0 then done else case task zone of Box x -> go (zone - 1) (x : done)

place :: Ticket -> Items a -> [a] -> Placement
{-# NOINLINE place #-}
place (Ticket exchange) items left = case shardsPlace items exchange of
  Box AsSparks -> sparked left `pseq` AsSparks
  Box other -> other

-- | The sources of another exchange, each of which needs only the same zone of a round. They may start before anything
-- has demanded them, as sparks do.
guessAfter :: Round a -> Ticket -> Int -> (Zone -> a -> b) -> Round b
{-# NOINLINE guessAfter #-}
guessAfter (Round _ inputs _ before) ticket@(Ticket exchange) depth task = Round ticket items thunks placement
  where
    !thunks = thunksOf depth (\zone -> case indexItem inputs (zone - zoneOf depth 0) of Box x -> Box (task zone x))
    !items = itemsOf thunks
    placement = case before of
      Just NotYet -> Nothing
      _ -> case place (Ticket (exchange + asGuess)) items thunks of
        NotYet -> Nothing
        other -> Just other

endRound :: Round a -> [a]
{-# NOINLINE endRound #-}
endRound (Round ticket items thunks placement) = go thunks (fromMaybe (place ticket items thunks) placement)
  where
    go (next : rest@(_ : _)) NotYet = next `pseq` go rest (place ticket items rest)
    go _ _ = await (mailMisses items) thunks
    -- This node has begun to evaluate lost shards again, and should not take them one at a time. Sparks would not
    -- do: a thief would take a shard along, away from its plan and its mail.
    await !misses (next : rest)
      | next `pseq` mailMisses next == misses = await misses rest
      | otherwise =
          let demands = map demand rest; !here = itemsOf demands
           in place (Ticket asAgain) here demands `pseq` inOrder demands `pseq` thunks
    await _ [] = thunks

demand :: a -> ()
{-# NOINLINE demand #-}
demand x = x `pseq` ()

overZones :: Ticket -> Int -> (Zone -> Box a) -> [a]
overZones ticket depth task = endRound (beginRound ticket depth task)

-- | A result for each zone of a depth, or for each part of a small table. The first is for one without entries.
overSpans :: Ticket -> Int -> Table k v -> a -> (Zone -> [Span] -> a) -> [a]
{-# NOINLINE overSpans #-}
overSpans _ 0 (Table _ trie _) _ work =
  inOrder (sparked [work rootZone part | !part <- parts (count trie) (map plain (spans rootZone trie))])
  where
    plain (Span block from to) = Span (unpacked block) from to
overSpans ticket depth table !nothing work = keeping table $ overZones ticket depth $ \zone -> case viewOf zone table of
  View _ Empty -> Box nothing
  view -> Box (work zone $! spans zone (open zone view))

-- | Has the first argument live until the second has been evaluated. It goes to a primitive, or else the optimiser
-- would drop the fields that nothing reads, such as a table's leases.
keeping :: a -> b -> b
{-# NOINLINE keeping #-}
keeping kept result = result `pseq` mailMisses kept `pseq` result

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
      | otherwise =
          reverse (Span block from (from + room) : done) : go ([Span block (from + room) to | from + room < to] ++ rest)

-- | From the results of a round.
assemble :: Int -> Leases -> [Trie] -> Table k v
{-# NOINLINE assemble #-}
assemble 0 _ tries = Table 0 (unite KeepAll rootZone [open rootZone (View rootZone trie) | trie <- tries]) NoLease
assemble depth leases tries =
  let !trie = joined tries in if isSpread trie then Table depth trie leases else Table 0 trie NoLease
  where
    joined [trie] = trie
    joined more = joined (pairs more)
    pairs (a : b : rest) = let !both = branch a b in both : pairs rest
    pairs _ = []

-- | Names one evaluation of an exchange, with a table::Role in its low bits. It is in no result.
newtype Ticket = Ticket Int

noTicket :: Ticket
noTicket = Ticket 0

-- | For its second round.
forTargets :: Ticket -> Ticket
forTargets (Ticket exchange) = Ticket (exchange + asTargets)

-- | For an exchange whose sources have this depth. The second argument only keeps two calls from being shared.
openTicket :: Int -> a -> Ticket
{-# NOINLINE openTicket #-}
openTicket 0 _ = noTicket
openTicket _ input = Ticket (exchangeOpen input)

closing :: Ticket -> a -> a
{-# NOINLINE closing #-}
closing (Ticket 0) result = result
closing (Ticket number) result = result `pseq` exchangeClose number result `pseq` result

withTicket :: Int -> (Ticket -> a) -> a
{-# NOINLINE withTicket #-}
withTicket depth exchange = let !ticket = openTicket depth exchange in closing ticket (exchange ticket)

-- | Between the sources and the targets.
leaseFor :: Ticket -> Inbox -> Leases
{-# NOINLINE leaseFor #-}
leaseFor (Ticket exchange) inbox = inbox `pseq` if exchange == 0 then NoLease else Lease (spareLease exchange)

-- | Posts what a target has made to its partner, which 'receive' can then give in place of the mail.
spared :: Ticket -> Zone -> Trie -> Trie
{-# NOINLINE spared #-}
spared (Ticket 0) _ trie = trie
spared (Ticket exchange) zone trie = let !lasting = compact trie in postSpare exchange zone 0 0 lasting `pseq` lasting

-- | To a slot. The last number only keeps two tries from being shared.
postSpare :: Int -> Zone -> Int -> Int -> Trie -> ()
{-# NOINLINE postSpare #-}
postSpare exchange zone slot tries trie = case spareKeep (entered (blocks trie [])) (label exchange zone slot tries 0) of
  Box NotYet -> postSpare exchange zone slot (tries + 1) trie
  _ -> ()

spareOf :: Int -> Zone -> Int -> Maybe Trie
{-# NOINLINE spareOf #-}
spareOf exchange zone slot = found `pseq` exchangeClose reply found `pseq` found
  where
    !reply = exchangeOpen (zone + slot)
    found = case spareRecall (label reply zone 1 exchange slot) of
      Box arrival -> arrival `pseq` collect KeepAll True reply 1 zone

-- | Posts the tries that a target began with, if its owner wants that. The first ticket is of the exchange before.
-- No trie is empty. They are Nothing if the target's result is the one before. See Note [Spares of the past].
keepingPast :: Ticket -> Ticket -> Zone -> Maybe [Trie] -> a -> a
{-# NOINLINE keepingPast #-}
keepingPast (Ticket before) (Ticket exchange) zone past result
  | exchange /= 0, PostAgain <- fateOf (question (maybe Idler (const Keeper) past) exchange zone before 0) =
      foldr pseq result [postSpare exchange zone slot 0 trie | (slot, trie) <- zip [1 ..] (fromMaybe [] past ++ [Empty])]
  | otherwise = result

-- | What that has posted, for a target that is evaluated again.
sparedPast :: Ticket -> Zone -> Maybe [Trie]
{-# NOINLINE sparedPast #-}
sparedPast (Ticket exchange) zone
  | exchange /= 0, Elsewhere <- fateOf (question Heir exchange zone 0 0) = from 1
  | otherwise = Nothing
  where
    from slot = spareOf exchange zone slot >>= \trie -> if count trie == 0 then Just [] else (trie :) <$> from (slot + 1)

-- | How many blocks a source has posted, and its outbox, which has the same entries. What is posted is not kept:
-- such an outbox makes it again if it is opened.
data Sent = Sent !Int !Trie

label :: Int -> Int -> Int -> Int -> Int -> Bytes
{-# INLINE label #-}
label a b c d e =
  let !empty = newBytes 40; !one = write64 empty 0 a; !two = write64 one 1 b
      !three = write64 two 2 c; !four = write64 three 3 d
   in write64 four 4 e

-- | Posts a source's block of this number, and gives the next number. The flag is for its last.
postDraft :: Ticket -> Zone -> Layout -> Bool -> Int -> Draft -> Int
{-# NOINLINE postDraft #-}
postDraft (Ticket exchange) zone layout isLast number draft =
  case mailPost draft (label exchange zone number layout (fromEnum isLast)) of Box room -> room `pseq` number + 1

-- | Writes a source's entries. The function takes each draft, and is told whether that is the last.
type Writer s = (Bool -> s -> Draft -> s) -> s -> s

-- | What has left a source: blocks, entries, and the tries unless they were posted, latest first. Then what it holds.
data Outflow = Outflow !Int !Int [Trie] !Pile

-- | A block leaves at once, unless keys have begun to repeat. The rest are then combined first.
postPairs :: Tidy -> Layout -> Ticket -> Zone -> Writer Outflow -> Sent
{-# NOINLINE postPairs #-}
postPairs tidy layout ticket zone write = case ticket of
  Ticket 0 -> Sent 0 (unposted outbox)
  _ -> case run post of
    Outflow posted entries _ _ -> Sent posted (if entries == 0 then Empty else outboxAt zone entries outbox)
  where
    outbox = case run keep of Outflow _ _ tries _ -> unite KeepAll rootZone (reverse tries)
    run leave = write (flush leave) (Outflow 0 0 [] emptyPile)
    flush leave isLast (Outflow posted entries kept held) draft
      | not (isThinned more) = leave isLast (triesOf more) (Outflow posted entries kept emptyPile)
      | isLast = leave isLast [settle tidy rootZone more] (Outflow posted entries kept emptyPile)
      | otherwise = Outflow posted entries kept more
      where
        !more = pileDraft tidy rootZone layout held draft
    keep _ tries (Outflow posted entries kept held) = Outflow posted entries (reverse tries ++ kept) held
    post isLast tries = go (foldr blocks [] tries)
      where
        sealed = 3
        go [] done = done
        go (!block : rest) (Outflow posted entries kept held) =
          let !next = postDraft ticket zone sealed (isLast && null rest) posted block
           in go rest (Outflow next (entries + countOf block) kept held)

-- | For a source that has posted. The trie is evaluated only if the outbox is opened.
outboxAt :: Zone -> Int -> Trie -> Trie
outboxAt source entries trie = Away entries (far (cutTo (depthOf source) trie))

-- | For a part of a small table. Every target would fetch all of a light one, and a box would cost each a round trip.
unposted :: Trie -> Trie
unposted trie@(Leaf _ block _) | 32 * weightOf block < maxWeight (count trie) = trie
unposted trie = cutTo (63 - leadingZeros (1 + 32 * count trie `quot` maxWeight (count trie))) trie

-- | Lets a target fetch only the part that has its zone. There are at most 64, since a reference from each source to
-- each target would outweigh the data.
cutTo :: Int -> Trie -> Trie
cutTo depth = go rootZone
  where
    go zone part
      | depthOf zone == min 6 depth = stow (unite KeepAll zone [part])
      | otherwise = branch (go (2 * zone) (lower zone part)) (go (2 * zone + 1) (upper zone part))

-- | The first round of an exchange.
sourcesOver :: Ticket -> Int -> Table k v -> (Zone -> [Span] -> Sent) -> [Sent]
{-# NOINLINE sourcesOver #-}
sourcesOver ticket 0 table source = overSpans ticket 0 table (Sent 0 Empty) source
sourcesOver ticket@(Ticket number) depth table source = keeping table $ overZones ticket depth $ \zone ->
  case viewOf zone table of
    View _ Empty -> Box (Sent 0 Empty)
    view -> Box (go mostTries zone view)
  where
    -- It asks before it opens its input, which would bring that here.
    go :: Int -> Zone -> View -> Sent
    go tries !zone view = case fateOf asked of
      Elsewhere | tries > 0 -> sentOn asked (go (tries - 1) zone view) (go 0 zone view)
      _ -> source zone $! spans zone (open zone view)
      where
        !asked = question Source (4 * (number `quot` 4)) zone 0 tries

-- | Each try costs a loan or a round, and could fail as the last did.
mostTries :: Int
mostTries = 4

-- | The first thunk, which is evaluated where the asker belongs. If that is this node, the second.
sentOn :: Bytes -> a -> a -> a
{-# NOINLINE sentOn #-}
sentOn asked there here = case shardReroute there asked of
  Box Placed -> there
  _ -> here

-- | All that a target needs to know: the exchange, how many blocks were posted, the outboxes, and the sources.
data Inbox = Inbox !Int !Int !(Far [Trie]) !(Far Senders)

-- | The arguments of 'sourcesOver', without the leases, which recipes would keep for ever.
data Senders = Senders !Int !Trie (Zone -> [Span] -> Sent)

-- | The arguments are those of 'sourcesOver', and its result.
inboxOf :: Ticket -> Int -> Table k v -> (Zone -> [Span] -> Sent) -> [Sent] -> Inbox
{-# NOINLINE inboxOf #-}
inboxOf (Ticket exchange) depth (Table _ trie _) source = go 0 []
  where
    go !posted !outboxes (Sent blocksPosted outbox : rest) =
      go (posted + blocksPosted) (if count outbox > 0 then outbox : outboxes else outboxes) rest
    go posted outboxes []
      | posted > 0, PostAgain <- fateOf (question Maker exchange rootZone posted 0) = mend exchange senders 0 `pseq` inbox
      | otherwise = inbox
      where
        !inbox = let !ordered = reverse outboxes in Inbox exchange posted (far ordered) senders
    !senders = let !these = Senders depth trie source in far these

-- | Has the sources post again, or waits while they do.
mend :: Int -> Far Senders -> Int -> ()
{-# NOINLINE mend #-}
mend exchange senders tries = sentOn (question Mender exchange rootZone 0 tries) (inTurn 0) (inTurn 1)
  where
    inTurn :: Int -> ()
    inTurn way = case shardReroute (postAgain exchange senders way) (question Joiner exchange rootZone 0 way) of
      Box end -> end `pseq` ()

-- | Its value means nothing. The last number only keeps two rounds from being shared.
postAgain :: Int -> Far Senders -> Int -> Placement
{-# NOINLINE postAgain #-}
postAgain exchange senders way = case near senders of
  Senders depth trie source ->
    let !again = length (sourcesOver (Ticket (exchange + asAgain)) depth (Table depth trie NoLease) source)
     in fateOf (question Mended exchange rootZone way again) `pseq` Placed

-- | Does a target's work on the node that has its mail or gets its spare, once all that can come has come.
atOwner :: Inbox -> Zone -> (Zone -> a) -> a
{-# NOINLINE atOwner #-}
atOwner (Inbox exchange posted _ senders) zone work = if posted == 0 then work zone else go mostTries
  where
    go tries = case mailAwait asked of
      Box arrival -> arrival `pseq` case fateOf asked of
        PostAgain | tries > 0 -> mend exchange senders (zone + tries) `pseq` go (tries - 1)
        Elsewhere | tries > 0 -> sentOn asked (go (tries - 1)) (go 0)
        _ -> work zone
      where
        !asked = question Target exchange zone posted tries

-- | What a function makes of the entries for a zone, which is then spared. Those of one key are taken in the order of
-- their sources, and combined only at the end. It is to be called under 'atOwner'.
receive :: Tidy -> Ticket -> Inbox -> Zone -> (Trie -> Trie) -> Trie
{-# NOINLINE receive #-}
receive tidy ticket inbox@(Inbox exchange posted outboxes _) zone finish
  | exchange == 0 = finish (pull tidy outboxes zone)
  | posted == 0 = Empty
  | Just trie <- mail zone = spared ticket zone (finish trie)
  | Just trie <- spareOf exchange zone 0 = spared ticket zone trie
  | otherwise = spared ticket zone (finish (open zone (View zone (atOwner inbox zone anyhow))))
  where
    mail = collect tidy False exchange posted
    -- The mail may have gone since it was awaited, as it does when a snapshot is loaded.
    anyhow own = stow (fromMaybe (pull tidy outboxes own) (mail own))

-- | The flag is for a spare. See table::Service::collect.
collect :: Tidy -> Bool -> Int -> Int -> Zone -> Maybe Trie
{-# NOINLINE collect #-}
collect tidy isSpare exchange posted zone = go 0 emptyPile
  where
    meanwhile = case tidy of
      KeepOne -> KeepOne
      _ -> KeepAll
    half = collect tidy isSpare exchange posted
    go !from !taken = case mailCollect (label exchange zone posted from (2 * fromEnum isSpare + fromEnum (repeatsOf tidy))) of
      (-1, _) -> Nothing
      (-2, _) -> half (2 * zone) >>= \a -> half (2 * zone + 1) >>= \b -> Just $! fork zone a b
      (-3, block) -> Just $! leaf block
      (0, block) -> Just $! settle tidy zone (pile meanwhile zone taken block)
      (next, block) -> go next (pile meanwhile zone taken block)

-- | The sparks let it wait for all the outboxes at once.
pull :: Tidy -> Far [Trie] -> Zone -> Trie
{-# NOINLINE pull #-}
pull tidy outboxes zone = unite tidy zone (if zone == rootZone then tries else sparked tries)
  where
    tries = [open zone (View rootZone outbox) | outbox <- near outboxes]
