{-# LANGUAGE BangPatterns #-}

-- | The search for any element that passes a test.
--
-- The list is cut into parts, each with a spark for its verdict. One task, the driver, attempts the verdicts in turn,
-- so the search ends if any test is true, whatever becomes of the sparks. It halves a part whose attempt does not end,
-- down to single elements. An overdue attempt is not lost: the next one wakes its task.
--
-- The driver works in sweeps from the left. With a reach of r, the n-th open part gets r / n slices of time, or one if
-- n is at most 4 r. The reach doubles after a sweep in which no part ended in the first place.
--
-- An element that the driver has begun cannot move to another node. So once the search has spread, the driver gives
-- most of its time to the first part, and tries all but the first few on copies of their verdicts. The other threads
-- may each be held by an endless element. So the later parts share a quarter of its time while the reach is growing.
--
-- With one element left that decides the answer there is nothing to take turns with, and the driver just evaluates it.
--
-- A spark that finds an element tells the board its index. That only sends the driver to read its verdict sooner.
module Lazuli.Search.Any (findAny) where

import Control.Applicative ((<|>))
import Control.Parallel (par, pseq)
import qualified Data.IntMap.Strict as IntMap
import Data.List (findIndex)
import Lazuli.Search.Board

-- | A verdict: the position in a part of the first element that passes, or -1.
type Finding = Int

-- | Consecutive elements, with their number.
data Part a = Part {size :: !Int, items :: [a], verdict :: Finding, trial :: !Trial}

-- | What the driver has attempted. If that is the verdict, a spark waits for it, so an idle thread goes on with it.
-- A copy stands for good in the place of a verdict that was in a cycle: a knot is only seen within one node.
data Trial = Untried | Begun Finding | Copied Finding | Replaced Finding

data Rest a = More [a] | StuckAt [a] | None

data Search a = Search
  { board :: !Board
  , test :: a -> Bool
  , parts :: !(IntMap.IntMap (Part a)) -- ^ The open ones, by the index of their first element.
  , width :: !Int -- ^ Their number.
  , rest :: !(Rest a)
  , opened :: !Int -- ^ The elements before the rest.
  , stride :: !Int -- ^ How many to take from it next.
  , pace :: !Pace
  , stuck :: ![(Int, a)] -- ^ For memory. That may be another's fault, so each is tried until it has been alone.
  , isAlone :: !Bool
  , hopeless :: !(IntMap.IntMap a) -- ^ Stuck even then.
  , knotted :: !(Maybe Finding) -- ^ It needs the search's answer.
  , failure :: !(Maybe (Int, Finding)) -- ^ The leftmost.
  , reach :: !Int
  , slice :: !Int -- ^ In microseconds. It grows once memory has run out, so that fewer elements are begun side by side.
  }

-- | The size of new parts, and the driver's attempts since that was set: their number, elements and microseconds.
data Pace = Pace !Int !Int !Int !Int

-- | Where a sweep has got to: a place among the open parts, the least index of that part, and the time left for it.
data Sweep = Sweep {place :: !Int, from :: !Int, credit :: !Int, hasAdvanced :: !Bool}

mostOpenParts, mostSize, mostMicros :: Int
mostOpenParts = 4096
mostSize = 64
mostMicros = 4000000

-- | Which element it gives depends on timing.
findAny :: (a -> Bool) -> [a] -> Maybe a
{-# NOINLINE findAny #-}
findAny wanted list = case openBoard (wanted, list) of
  !own ->
    let micros = if isInOrder own then mostMicros else 16000
        search = Search own wanted mempty 0 (More list) 0 64 (Pace 1 0 0 0) [] False mempty Nothing Nothing 1 micros
        -- The sparks have this long to spread, and a short search stays in order.
        !found = turn (Sweep 1 0 (16 * micros) False) search
     in closeBoard own found `pseq` found

sweep :: Search a -> Maybe a
sweep = sweepFavouring 48

-- | The first part gets so many times its share if the search has spread.
sweepFavouring :: Int -> Search a -> Maybe a
sweepFavouring times search = turn (Sweep 1 0 (favour * slice search * reach search) False) search
  where
    favour = if isSpread (board search) (opened search) then times else 1

turn :: Sweep -> Search a -> Maybe a
turn !at before
  | Just (Key index _) <- share (board search) Nothing
  , Just (first, part) <- IntMap.lookupLE index (parts search)
  , index < first + size part
  , Ended _ position <- attempt (slice search) (awaiting (verdict part))
  , position >= 0 = Just (items part !! position)
  | width search == 1, None <- rest search, Just (first, Part 1 [x] result _) <- IntMap.lookupMin (parts search)
  , isOnlyHope first search = if result >= 0 then Just x else whenIdle search {parts = mempty, width = 0}
  | otherwise = case IntMap.lookupGE (from at) (parts search) of
      Just (first, part) | place at <= 4 * reach search -> visit at first part search
      _ | width search == 0 -> whenIdle search
        | hasAdvanced at -> sweep (revive (retryRest search))
        | otherwise -> sweepFavouring 12 (revive (retryRest search) {reach = 2 * reach search})
  where
    !search = widen before

visit :: Sweep -> Int -> Part a -> Search a -> Maybe a
visit at first part search = case (attempt (slice search) (awaiting goal), items part) of
  (Ended took position, elements)
    | position >= 0 -> Just (elements !! position)
    | otherwise -> spend took at {hasAdvanced = hasAdvanced at || place at == 1} (paced took without)
  (Stuck Knot, [_]) -> spend 0 at without {knotted = Just goal}
  (Stuck Cycle, elements@[_]) -> spend (slice search) at $ case trial part of
    Begun _ | isSpread (board search) first -> tried (Replaced (anew (test search) elements))
    _ -> overdue
  (Overdue, _) | size part == 1 || credit at > slice search -> spend (slice search) at (paced (slice search) overdue)
  (Failed, [_]) -> spend 0 at (failAt first goal without)
  (Stuck Memory, [x])
    | isAlone search -> spend 0 at without {hopeless = IntMap.insert first x (hopeless search)}
    | otherwise ->
        spend 0 at without {stuck = stuck search ++ [(first, x)], slice = min mostMicros (4 * slice search)}
  (_, elements) -> spend (slice search `quot` 4) at (open first (size part - size part `quot` 2) elements without)
  where
    -- In the end every place has its own verdict, so that the driver sees those end behind one that never does.
    isCopied = 8 ^ min 20 (place at - 1) > reach search && isSpread (board search) first
    (goal, overdue) = case trial part of
      Begun _ -> (verdict part, search)
      Replaced copy -> (copy, search)
      Copied copy | isCopied -> (copy, search)
      _ | isCopied -> let copy = anew (test search) (items part) in (copy, tried (Copied copy))
        | otherwise -> let waiter = awaiting (verdict part) in (verdict part, waiter `par` tried (Begun waiter))
    tried how = search {parts = IntMap.insert first part {trial = how} (parts search)}
    without = search {parts = IntMap.delete first (parts search), width = width search - 1}
    paced micros later = later {pace = adjusted (size part) micros (pace later)}
    spend micros now
      | credit now > micros + 1 = turn now {credit = credit now - micros - 1}
      | otherwise =
          let next = place now + 1
              quarters = if isSpread (board search) next then min (4 * next) (max 4 (width search - 1)) else 4 * next
           in turn now {place = next, from = first + 1, credit = 4 * slice search * reach search `quot` quarters}

-- | Whether, with nothing else open, the answer is whatever becomes of the element at an index. Only then may the driver
-- wait for one that is in a cycle. Another search in that cycle may yet find its way out, and so free the element.
isOnlyHope :: Int -> Search a -> Bool
isOnlyHope index search =
  null (stuck search) && null (hopeless search) && null (knotted search) && all ((> index) . fst) (failure search)

-- | Parts are as small as they can be while the driver keeps up, which takes it a few microseconds for each.
adjusted :: Int -> Int -> Pace -> Pace
adjusted count took (Pace grain attempts elements micros)
  | attempts < 255 = Pace grain (attempts + 1) (elements + count) (micros + took)
  | otherwise = Pace (max 1 (min mostSize (16 * elements `quot` (micros + 16)))) 0 0 0

-- | With no part open, the rest is the only work, and then the stuck elements are. What stays stuck is evaluated with
-- no attempt. It has not ended, and so it comes before any failure. For a knot, that gives @<<loop>>@.
whenIdle :: Search a -> Maybe a
whenIdle search = case (rest search, stuck search, IntMap.minView (hopeless search)) of
  (More _, _, _) -> sweep (revive search)
  (_, _ : _, _) -> sweep (revive search)
  (_, _, Just (x, others)) -> if anew (test search) [x] >= 0 then Just x else whenIdle search {hopeless = others}
  (StuckAt list, _, _) -> list `pseq` sweep (retryRest search)
  _ -> (knotted search <|> fmap snd (failure search)) >>= \failing ->
    failing `pseq` error "parAny: an element failed, and then did not"

-- | Opens the element that has been stuck longest, with a new verdict.
revive :: Search a -> Search a
revive search = case stuck search of
  (index, x) : others -> (open index 1 [x] search) {stuck = others, isAlone = isIdle}
  [] -> search
  where
    isIdle = width search == 0 && case rest search of More _ -> False; _ -> True

retryRest :: Search a -> Search a
retryRest search = case rest search of
  StuckAt list -> search {rest = More list}
  _ -> search

-- | Opens some of the rest, unless enough parts are open to keep every thread and this sweep busy.
widen :: Search a -> Search a
widen search = case (rest search, pace search) of
  (More list, Pace grain _ _ _) | width search < max mostOpenParts (4 * reach search) ->
    case attempt (slice search) (lengthUpTo (stride search) list) of
      Ended _ count -> (open (opened search) grain (take count list) search)
        { rest = if count < stride search then None else after count list
        , opened = opened search + count
        , stride = min (256 * grain) (2 * count)
        , isAlone = False }
      _ | stride search > 1 -> search {stride = 1}
      Overdue -> search
      Failed -> failAt (opened search) (lengthUpTo 1 list) search {rest = None}
      Stuck Cycle | width search == 0 && isOnlyHope (opened search) search -> list `pseq` search
                  | otherwise -> search
      Stuck Knot -> search {rest = None, knotted = Just (lengthUpTo 1 list)}
      Stuck Memory -> search {rest = StuckAt list}
  _ -> search

-- | It evaluates only the cells that it passes.
after :: Int -> [a] -> Rest a
after 0 list = More list
after count list = case list of _ : later -> after (count - 1) later; [] -> None

lengthUpTo :: Int -> [a] -> Int
{-# NOINLINE lengthUpTo #-}
lengthUpTo most list = length (take most list)

-- | Makes parts of a size, from an index on. A verdict holds nothing else of the list or the search.
open :: Int -> Int -> [a] -> Search a -> Search a
open !_ !_ [] search = search
open first grain list search@Search {board = own, test = wanted, reach = version} = cut 0 [] list
  where
    cut !count taken (x : later) | count < grain = cut (count + 1) (x : taken) later
    cut count taken later =
      let !elements = reverse taken
          result = judge own wanted version first elements
       in result `par` open (first + count) grain later search
            {parts = IntMap.insert first (Part count elements result Untried) (parts search), width = width search + 1}

-- | Its first look at the board is how the driver hears of other nodes. The version keeps the optimiser from sharing a
-- verdict that has run out of memory.
judge :: Board -> (a -> Bool) -> Int -> Int -> [a] -> Finding
{-# NOINLINE judge #-}
judge own wanted !version !first elements = share own Nothing `pseq` case anew wanted elements of
  -1 -> -1
  position -> share own (Just (Key (first + position) [version])) `pseq` position

anew :: (a -> Bool) -> [a] -> Finding
{-# NOINLINE anew #-}
anew wanted elements = maybe (-1) id (findIndex wanted elements)

share :: Board -> Maybe Key -> Maybe Key
share own known = if isInOrder own then Nothing else shareBest own known

-- | A task is dropped unless something can reach a thunk that it has entered. So one that may only wait needs its own.
awaiting :: Finding -> Finding
{-# NOINLINE awaiting #-}
awaiting result = result

failAt :: Int -> Finding -> Search a -> Search a
failAt index failing search
  | Just (earlier, _) <- failure search, earlier < index = search
  | otherwise = search {failure = Just (index, failing)}
