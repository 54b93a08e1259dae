{-# LANGUAGE BangPatterns #-}

-- | One turn of a parallel depth-first search: dives of about two milliseconds, with a spark for each level that a
-- dive leaves open. Every spark ends soon after the turn does, and reports what it has left.
--
-- A report depends on timing, but any report is true: its best is a solution, and whatever could beat that is open
-- or was cut off by the ceiling. A spark's report is one flat object, so that no reader can get a part of one
-- evaluation and, after a repair, a part of another.
--
-- A key is as long as its solution is deep, so handling one at every level would take quadratic time. Hence a report
-- has a key only if that is news to its reader, and the reader closes small parts itself: see 'closeAlone'.
module Lazuli.Search.Pass (Turn (..), Report (..), unbegun, pass, isOver) where

import Control.Parallel (par, pseq)
import Data.Maybe (fromMaybe)
import Lazuli.Prim (Bytes)
import Lazuli.Search.Board
import Lazuli.Search.Dive

-- | Its number, its length in microseconds, and the depth at which it stops.
data Turn = Turn !Board !Int !Int !Int

data Report = Report
  { best :: !(Maybe Key) -- ^ Inside a pass, only one that beats what its scene knew.
  , cutoff :: !Cutoff
  , effort :: !Int -- ^ Nodes visited.
  , uncut :: !Int -- ^ Every node that the ceiling cut off costs more than this.
  , isTroubled :: !Bool -- ^ A node was overdue, or too deep.
  , open :: ![Todo ()]
  }

-- | The most that a node to the right of a report's part may cost, by a solution that the report or its scene has; and
-- the length of that solution's path.
data Cutoff = Cutoff !Int !Int
  deriving (Eq, Ord)

unbegun :: Report
unbegun = Report Nothing (Cutoff maxBound 0) 0 maxBound False [Fresh 0 1 []]

closed :: Maybe Key -> Report
closed news = unbegun {best = news, open = []}

better :: Maybe Key -> Maybe Key -> Maybe Key
better (Just a) (Just b) = Just $! min a b
better a b = maybe b Just a

instance Semigroup Report where
  Report a b c d e f <> Report u v w x y z = Report (better a u) (min b v) (c + w) (min d x) (e || y) (f ++ z)

-- | The report keeps the optimiser from asking only once.
isOver :: Turn -> Report -> Bool
{-# NOINLINE isOver #-}
isOver (Turn board number micros _) !report = shareTime board number (micros + min 0 (effort report)) == 0

-- | Goes on with what a report has left open, under a ceiling.
pass :: Problem node -> Turn -> Int -> Report -> Report
pass problem turn@(Turn _ _ micros _) top before = before {open = []} <> explore (Pass problem turn top) start todos
  where
    start = Scene minBound 0 [] (best before) 64 micros
    todos = attach (childrenOf problem) [rootOf problem] (open before)

-- | Only repeats calls that have been seen to end well.
attach :: (node -> [node]) -> [node] -> [Todo ()] -> [Todo node]
attach children nodes = map one
  where
    one (Fresh index count _) = Fresh index count (take count (drop index nodes))
    one (Below index cost todos) = Below index cost (attach children (children (nodes !! index)) todos)

data Pass node = Pass !(Problem node) !Turn !Int

-- | A parent, and what was known when its children were reached.
data Scene = Scene
  { parentCost :: !Int
  , depth :: !Int
  , trail :: ![Int] -- ^ The parent's path, last first.
  , known :: !(Maybe Key)
  , fuel :: !Int
  , microsLeft :: !Int
  }

-- | The later parts are sparked first, so thieves take the shallowest.
explore :: Pass node -> Scene -> [Todo node] -> Report
explore _ _ [] = closed Nothing
explore !this !scene [Fresh index count nodes] = visit this scene index count nodes
explore this scene [Below index cost todos] = report {open = below index cost (open report)}
  where
    report = explore this scene {parentCost = cost, depth = depth scene + 1, trail = index : trail scene} todos
explore this scene (todo : others) =
  mark `pseq` later `par` report `pseq` report <> fromMaybe (unflatten later) (closeAlone this scene report others)
  where
    report = explore this scene [todo]
    !mark = varyingMark (depth scene)
    later = flatten mark (explore this scene others)

-- | Tries to close what follows a report without reading the spark, which would handle the best solution's whole path.
-- It gives up after about as much work as that is.
closeAlone :: Pass node -> Scene -> Report -> [Todo node] -> Maybe Report
closeAlone (Pass problem turn top) scene report [Fresh index _ nodes]
  | Cutoff limit steps <- cutoff report
  , limit < maxBound
  , let budget = (steps + depth scene) `quot` 4
  , budget >= 32 && not (isOver turn report)
  , Ended _ (Closed spare cut) <-
      attempt diveMicros (diveOf problem (Limits limit top budget) budget (parentCost scene) index nodes) =
      Just (closed Nothing) {effort = budget - spare, uncut = cut}
closeAlone _ _ _ _ = Nothing

diveMicros, patienceMicros :: Int
diveMicros = 2000
patienceMicros = 25 * diveMicros

visit :: Pass node -> Scene -> Int -> Int -> [node] -> Report
visit this@(Pass problem (Turn board number turnMicros maxDepth) top) before index count nodes
  | micros == 0 = left
  | isBeaten = heard
  | depth scene > maxDepth = shareTime board number 0 `pseq` heard <> left {isTroubled = True}
  | otherwise = heard <> case attempt patience (diveOf problem limits (fuel scene) (parentCost scene) index nodes) of
      Ended took result -> dived took result
      _ | fuel scene > 1 -> visit this scene {fuel = 1} index count nodes
      Overdue -> postponed
      Failed -> withCost (\cost -> solution (Key cost [index]))
      Stuck _ -> withCost $ \cost ->
        doubt cost (dived diveMicros (diveOf problem limits 1 (parentCost scene) index nodes))
  where
    !micros = shareTime board number (microsLeft before)
    current = shareBest board (known before)
    scene = before {known = current, microsLeft = micros}
    heard = (newsOf current (known before)) {cutoff = Cutoff limit (maybe 0 (\(Key _ path) -> length path) current)}
    left = (closed Nothing) {open = [Fresh index count []]}
    -- Each level becomes a spark when the dive stops, but each dive handles whole paths.
    limits = Limits limit top (max 256 (depth scene))
    siblings = fresh (index + 1) (drop 1 nodes)
    postponed = (closed Nothing) {isTroubled = True, open = [Fresh index 1 []]} <> continue Nothing 1 siblings
    patience = if fuel scene > 1 then patienceMicros else max patienceMicros turnMicros

    dived _ (Closed spare cut) = (closed Nothing) {effort = fuel scene - spare, uncut = cut}
    dived took (Stopped spare cut found todos) =
      let used = fuel scene - spare
          paced = max 1 (min (4 * fuel scene) (used * diveMicros `quot` max 1 took))
          next = if spare > 0 && took < diveMicros then fuel scene else paced
       in (closed Nothing) {effort = used, uncut = cut} <> continue found next (halved todos)

    -- The bound alone may be what went wrong.
    withCost use = case attempt patience (boundOf problem (head nodes)) of
      Ended _ own -> use (max (parentCost scene) own)
      Failed -> solution (Key (parentCost scene) [index])
      Overdue -> postponed
      Stuck _ -> doubt (parentCost scene) (use (max (parentCost scene) (boundOf problem (nodes !! 0))))
    solution key = continue (Just (Found key (head nodes))) 1 siblings
    doubt cost anyway = let key = doubtful (Key cost [index]) in if whole key `elem` needed problem then anyway else solution key

    -- A tie with the best solution can win only on its left, or above it.
    losesTies = any (\(Key _ path) -> reverse (index : trail scene) > path) current
    isBeaten = any (\(Key cost _) -> parentCost scene > cost || (parentCost scene == cost && losesTies)) current
    limit = maybe maxBound (\(Key cost _) -> if losesTies then costBelow cost else cost) current

    continue found next todos = case shareBest board (better current (fmap (\(Found key _) -> whole key) found)) of
      !news -> showIfBest news found `pseq`
        (newsOf news current) {cutoff = cutoffBy found} <> explore this scene {known = news, fuel = next} todos
    cutoffBy = maybe (cutoff unbegun) (\(Found (Key cost path) _) -> Cutoff (costBelow cost) (depth scene + length path))
    costBelow cost = max (minBound + 1) cost - 1
    showIfBest (Just key) (Just (Found own node)) | Just display <- showOf problem, whole own == key, not (isDoubtful key) =
      shareText board patienceMicros key (display node)
    showIfBest _ _ = 0
    whole (Key cost path) = Key cost (reverse (trail scene) ++ path)

newsOf :: Maybe Key -> Maybe Key -> Report
newsOf now given = closed (if now == given then Nothing else now)

-- | So that a long list of siblings spreads in a few steps.
halved :: [Todo node] -> [Todo node]
halved = concatMap $ \todo -> case todo of
  Fresh index count nodes
    | count > 1, let half = count `quot` 2, (front, back) <- splitAt half nodes ->
        length front `seq` [Fresh index half front, Fresh (index + half) (count - half) back]
  _ -> [todo]

flatten :: Int -> Report -> Bytes
flatten mark (Report found (Cutoff limit steps) visited cut troubled todos) =
  packWords (mark : limit : steps : visited : cut : fromEnum troubled : length key : key ++ list todos [])
  where
    key = keyWords found
    list items rest = length items : foldr one rest items
    one (Fresh index count _) rest = 0 : index : count : rest
    one (Below index cost inner) rest = 1 : index : cost : list inner rest

unflatten :: Bytes -> Report
unflatten bytes = case unpackWords bytes of
  _ : limit : steps : visited : cut : troubled : size : rest -> case splitAt size rest of
    (key, todos) -> Report (wordsKey key) (Cutoff limit steps) visited cut (troubled == 1) (fst (list todos))
  _ -> malformed
  where
    list (count : rest) = items count [] rest
    list [] = malformed
    items :: Int -> [Todo ()] -> [Int] -> ([Todo ()], [Int])
    items 0 done rest = (reverse done, rest)
    items n done (0 : index : count : rest) = items (n - 1) (Fresh index count [] : done) rest
    items n done (_ : index : cost : rest) = case list rest of
      (inner, after) -> items (n - 1) (Below index cost inner : done) after
    items _ _ _ = malformed
    malformed = error "minimise: a malformed report"
