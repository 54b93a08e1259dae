{-# LANGUAGE BangPatterns #-}

-- | The search for any element that passes a test.
--
-- The list is cut into parts, each a tree of shared verdicts that sparks evaluate. One task, the driver, attempts the
-- parts in turn, so the search ends if any test is true, whatever becomes of the sparks. It splits a part whose attempt
-- does not end, down to single elements. An overdue attempt is not lost: the next one wakes its task.
--
-- The driver works in sweeps from the left. With a reach of r, the n-th open part gets r / n slices of time, or one if
-- n is at most 4 r. The reach doubles after a sweep in which no part ended in the first place.
--
-- An element that the driver has begun cannot move to another node. So once the search has spread, the driver gives most
-- of its time to the first part, and tries all but the first few on copies of their verdicts.
--
-- A spark that finds an element tells the board its index. That only sends the driver to read its verdict sooner.
module Lazuli.Search.Any (findAny) where

import Control.Parallel (par, pseq)
import qualified Data.IntMap as IntMap
import Lazuli.Prim (Box (..))
import Lazuli.Search.Board

-- | Consecutive elements: their number, and whether the test is true of any.
data Part a = Part !Int Bool !(Shape a)

-- | An element whose attempt was overdue has a spark that waits for it, so that an idle thread goes on with it.
-- Or it has the copy that was attempted.
data Shape a = One a | Awaited a Bool | Copied a Bool | Two !(Part a) !(Part a)

-- | A stuck tail is tried again in the next sweep.
data Rest a = More [a] | StuckAt [a] | None

data Search a = Search
  { board :: !Board
  , test :: a -> Bool
  , parts :: !(IntMap.IntMap (Part a)) -- ^ The open ones, by the index of their first element.
  , width :: !Int -- ^ The elements in those.
  , rest :: !(Rest a)
  , opened :: !Int -- ^ The elements before the rest.
  , stride :: !Int -- ^ How many to take from it next.
  , stuck :: ![(Int, a)] -- ^ The fault may have been another's, so each is tried again until it has been alone.
  , isAlone :: !Bool
  , hopeless :: !(IntMap.IntMap a) -- ^ Stuck even then.
  , failure :: !(Maybe (Int, Bool)) -- ^ The leftmost.
  , reach :: !Int
  , slice :: !Int -- ^ In microseconds. It grows once memory has run out, so that fewer elements are begun side by side.
  }

-- | Where a sweep has got to: a place among the open parts, the least index of that part, and the time left for it.
data Sweep = Sweep {place :: !Int, from :: !Int, credit :: !Int, hasAdvanced :: !Bool}

-- | Which element it gives depends on timing.
findAny :: (a -> Bool) -> [a] -> Maybe a
{-# NOINLINE findAny #-}
findAny wanted items = case openBoard (wanted, items) of
  !own ->
    let micros = if isInOrder own then mostMicros else 16000
        search = Search own wanted IntMap.empty 0 (More items) 0 64 [] False IntMap.empty Nothing 1 micros
        -- The sparks have this long to spread, and a short search stays in order.
        !found = turn (Sweep 1 0 (16 * micros) False) search
     in closeBoard own found `pseq` found

mostStride, mostMicros :: Int
mostStride = 4096
mostMicros = 4000000

sweep :: Search a -> Maybe a
sweep search = turn (Sweep 1 0 (favour * slice search * reach search) False) search
  where
    favour = if isSpread (board search) (opened search) then 32 else 1

turn :: Sweep -> Search a -> Maybe a
turn !at before
  | Just (Key index _) <- share (board search) Nothing
  , Just (first, part) <- IntMap.lookupLE index (parts search)
  , Part _ True shape <- elementAt (index - first) part = witness shape
  | otherwise = case IntMap.lookupGE (from at) (parts search) of
      Just (first, part) | place at <= 4 * reach search -> visit at first part search
      _ | IntMap.null (parts search) -> whenIdle search
        | otherwise -> sweep (revive (retryRest search) {reach = reach search * if hasAdvanced at then 1 else 2})
  where
    !search = widen before

visit :: Sweep -> Int -> Part a -> Search a -> Maybe a
visit at first (Part size verdict shape) search = case (attempt (slice search) (awaiting goal), shape) of
  (Ended _ True, _) -> witness shape
  (Ended took False, _) -> spend (max 1 took) at {hasAdvanced = hasAdvanced at || place at == 1} without
  (Overdue, Two {}) -> split (slice search `quot` 4)
  (_, Two {}) -> split 1
  (Overdue, Awaited {}) -> spend (slice search) at search
  (Overdue, _)
    | isCopied -> spend (slice search) at (add first (Part 1 verdict (Copied (only shape) goal)) without)
    | waiter <- awaiting verdict ->
        waiter `par` spend (slice search) at (add first (Part 1 verdict (Awaited (only shape) waiter)) without)
  (Failed, _) -> spend 1 at (failAt first goal without)
  _ | isAlone search -> spend 1 at without {hopeless = IntMap.insert first (only shape) (hopeless search)}
    | otherwise ->
        spend 1 at without {stuck = stuck search ++ [(first, only shape)], slice = min mostMicros (4 * slice search)}
  where
    -- In the end every place has the sparks' verdicts, so that the window moves on past an element that never ends.
    isCopied = 8 ^ min 20 (place at - 1) > reach search && isSpread (board search) first
    !(Box goal) = case shape of
      Awaited {} -> Box verdict
      _ | not isCopied -> Box verdict
      Copied _ copy -> Box copy
      _ -> Box (anew (test search) shape)
    without = search {parts = IntMap.delete first (parts search), width = width search - size}
    split micros = case shape of
      Two left@(Part half _ _) right -> spend micros at (add first left (add (first + half) right without))
      _ -> spend micros at search
    spend micros now
      | credit now > micros = turn now {credit = credit now - micros}
      | otherwise =
          turn now {place = place now + 1, from = first + 1, credit = slice search * reach search `quot` (place now + 1)}

-- | With no part open, the rest is the only work, and then the stuck elements are. What stays stuck is evaluated with no
-- attempt. It has not ended, and so it comes before any failure.
whenIdle :: Search a -> Maybe a
whenIdle search = case (rest search, stuck search, IntMap.minViewWithKey (hopeless search)) of
  (More _, _, _) -> sweep (revive search)
  (_, _ : _, _) -> sweep (revive search)
  (_, _, Just ((index, x), others))
    | anew (test search) (One x) -> Just x
    | otherwise -> whenIdle search {hopeless = others}
  (StuckAt items, _, _) -> items `pseq` sweep (retryRest search)
  _ -> maybe () (\(_, verdict) -> verdict `pseq` error "parAny: an element failed, and then did not") (failure search)
    `pseq` Nothing

-- | Opens the element that has been stuck longest, with a new verdict.
revive :: Search a -> Search a
revive search = case stuck search of
  (index, x) : others -> (add index (single search False index x) search) {stuck = others, isAlone = isIdle}
  [] -> search
  where
    isIdle = IntMap.null (parts search) && case rest search of More _ -> False; _ -> True

retryRest :: Search a -> Search a
retryRest search = case rest search of
  StuckAt items -> search {rest = More items}
  _ -> search

-- | Takes a part from the rest, unless enough are open to keep every thread and this sweep busy.
widen :: Search a -> Search a
widen search = case rest search of
  More items | width search < 4 * max mostStride (reach search) ->
    case attempt (slice search) (lengthUpTo (stride search) items) of
      Ended _ 0 -> search {rest = None}
      Ended _ count -> case grow search (count `quot` 64) (opened search) count items of
        (part@(Part _ verdict _), later) -> verdict `par` (add (opened search) part search)
          { rest = if count < stride search then None else More later
          , opened = opened search + count
          , stride = min mostStride (2 * count)
          , isAlone = False }
      _ | stride search > 1 -> search {stride = 1}
      Overdue -> search
      Failed -> failAt (opened search) (null items) search {rest = None}
      Stuck -> search {rest = StuckAt items}
  _ -> search

lengthUpTo :: Int -> [a] -> Int
{-# NOINLINE lengthUpTo #-}
lengthUpTo most items = length (take most items)

-- | Of so many items, whose cells have been evaluated. It also gives the others. A part of over the first number of
-- elements looks at the board when it begins, which is how the driver hears of other nodes.
grow :: Search a -> Int -> Int -> Int -> [a] -> (Part a, [a])
grow search@Search {board = own} !few !first count items
  | count == 1, x : later <- items, !part <- single search (few == 0) first x = (part, later)
  | otherwise = case grow search few first half items of
      (left@(Part _ l _), middle) -> case grow search few (first + half) (count - half) middle of
        (right@(Part _ r _), later) ->
          let !looks = count > few
              !part = Part count (look own looks `pseq` r `par` (l `pseq` l || r)) (Two left right)
           in (part, later)
  where
    half = count `quot` 2

-- | The verdict holds nothing else of the search.
single :: Search a -> Bool -> Int -> a -> Part a
single Search {board = own, test = wanted, reach = version} !looks !index x =
  Part 1 (judge own wanted looks version index x) (One x)

-- | The version keeps the optimiser from sharing a verdict that has run out of memory.
judge :: Board -> (a -> Bool) -> Bool -> Int -> Int -> a -> Bool
{-# NOINLINE judge #-}
judge own wanted looks !version !index x =
  look own looks `pseq` wanted x && (share own (Just (Key index [version])) `pseq` True)

look :: Board -> Bool -> ()
{-# NOINLINE look #-}
look own looks = if looks then share own Nothing `pseq` () else ()

-- | A verdict that no spark shares.
anew :: (a -> Bool) -> Shape a -> Bool
{-# NOINLINE anew #-}
anew wanted (Two (Part _ _ left) (Part _ _ right)) = anew wanted left || anew wanted right
anew wanted shape = wanted (only shape)

share :: Board -> Maybe Key -> Maybe Key
share own known = if isInOrder own then Nothing else shareBest own known

-- | A task is dropped unless something can reach a thunk that it has entered. So one that may only wait needs its own.
awaiting :: Bool -> Bool
{-# NOINLINE awaiting #-}
awaiting verdict = verdict

add :: Int -> Part a -> Search a -> Search a
add first part@(Part size _ _) search = search {parts = IntMap.insert first part (parts search), width = width search + size}

failAt :: Int -> Bool -> Search a -> Search a
failAt index verdict search
  | Just (earlier, _) <- failure search, earlier < index = search
  | otherwise = search {failure = Just (index, verdict)}

-- | Beyond the part, one that is false.
elementAt :: Int -> Part a -> Part a
elementAt index part@(Part size _ shape)
  | index >= size = Part 0 False shape
  | Two left@(Part half _ _) right <- shape = if index < half then elementAt index left else elementAt (index - half) right
  | otherwise = part

-- | Of a part whose verdict is true.
witness :: Shape a -> Maybe a
witness (Two (Part _ isLeft left) (Part _ _ right)) = witness (if isLeft then left else right)
witness shape = Just (only shape)

only :: Shape a -> a
only (One x) = x
only (Awaited x _) = x
only (Copied x _) = x
only (Two (Part _ _ left) _) = only left
