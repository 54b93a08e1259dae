{-# LANGUAGE BangPatterns #-}

-- | Branch and bound, and a search for any solution, on every thread and node, with one answer whatever the timing.
--
-- In 'minimise' two searches take turns, in rounds that grow fourfold, and share the best so far. The deep one goes
-- depth first through the whole tree, and is the quicker on most. The wide one makes passes under a rising ceiling
-- on cost, so it ends even if the tree, or a node's evaluation, does not. Whichever ends first has proved the answer.
--
-- Note [Parts of a search]
-- - Dives: depth-first search for about 2 ms, as plain pure code. Each level that is left becomes a spark. Reason:
--   nothing is paid for each node, and a new bound takes effect within a dive.
-- - Attempts: a dive runs in a task of its own. If it fails or is overdue, it is repeated in smaller steps until the
--   node is found. Reason: failing and endless nodes must have no effect.
-- - Stuck nodes: a node whose attempt runs out of memory, or waits for the search itself, counts as a solution with a
--   mark. If that wins, the search is repeated, and evaluates that node with no attempt. Reason: only a node that the
--   answer depends on may fail the job for memory, or with `<<loop>>`.
-- - The board: each node keeps the best cost and path that it has heard of, and floods news along the job's tree.
--   Reason: it only prunes, so late or lost news costs only time.
-- - Reports: a spark returns any better solution that it has found or heard of, and what it left open. The answer is
--   found again from the winning path, and the job fails if its cost is then another. Reason: the answer rests on
--   reports alone. A report that is computed again may differ, so it has a new address. Every version is true, and no
--   program can see one.
-- - Rounds: rounds grow fourfold, from 64 ms. In each, a search without a ceiling on cost is followed by one under a
--   rising ceiling, which gets a sixteenth as long once there is a solution. Reason: the first is quicker on most
--   trees. The second ends on infinite ones.
-- - Overshoots: if the second search meets an overdue node, or far more nodes than in its last pass, it lowers its
--   ceiling and takes another turn of the same length, up to 64 in a round. Reason: losers must not make the rounds
--   grow each time that they are met. Each time still costs a turn, so one that never ends can add 10 to 60 s.
module Control.Parallel.Search (minimise, minimiseShowing, minimiseSorted, parAny, parAnyShowing) where

import Control.Parallel (pseq)
import Data.Maybe (isJust, isNothing)
import Lazuli.Search.Any
import Lazuli.Search.Board
import Lazuli.Search.Dive
import Lazuli.Search.InOrder
import Lazuli.Search.Pass

-- | From a lower bound, a test for a solution, a node's children and the root: the leftmost solution of least cost,
-- where a node's cost is the largest bound on its path.
minimise :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
{-# INLINE minimise #-}
minimise bound isSolution children root =
  solve (Problem bound isSolution children (dive bound isSolution children) root [] Nothing)

-- | Means 'minimise'. The first argument shows the best solution so far to @lazuli status@, and has no effect on the
-- job even if it fails or never ends.
minimiseShowing :: (node -> String) -> (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
{-# INLINE minimiseShowing #-}
minimiseShowing display bound isSolution children root =
  solve (Problem bound isSolution children (dive bound isSolution children) root [] (Just display))

-- | 'minimise', where a child's bound counts as at least that of each earlier sibling. So the first child that is pruned
-- ends its list, which may be infinite.
minimiseSorted :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
{-# INLINE minimiseSorted #-}
minimiseSorted bound isSolution children root =
  head <$> minimise (ofFirst minBound bound) (ofFirst False isSolution) branches [root]
  where
    -- A list stands for its first node. The later siblings hang below that, so they inherit its cost.
    branches [] = []
    branches (node : later) = [children node, later]
    ofFirst none _ [] = none
    ofFirst _ f (node : _) = f node

-- | True if the test is true of any element, even if it fails or never ends for others. False if it is false of all.
-- Otherwise, once all have ended, the leftmost failure. The list may be infinite.
parAny :: (a -> Bool) -> [a] -> Bool
parAny test items = isJust (findAny test items)

-- | Means 'parAny'. The first argument shows an element that passed to @lazuli status@, and has no effect on the job
-- even if it fails or never ends.
parAnyShowing :: (a -> String) -> (a -> Bool) -> [a] -> Bool
parAnyShowing display test items = case timed (findAny test) items of
  -- A text that shows more than the element must repeat the test's work.
  (micros, Just found) -> shareFind (50000 + 2 * micros) (display found) `pseq` True
  _ -> False

solve :: Problem node -> Maybe node
{-# NOINLINE solve #-}
solve problem = case openBoard problem of
  board | isInOrder board -> case inOrder (boundOf problem) (isSolutionOf problem) (childrenOf problem) (rootOf problem) of
    !answer -> closeBoard board answer `pseq` answer
  !board -> case rounds problem board of
    !winner -> closeBoard board winner `pseq` case winner of
      Just key | isDoubtful key -> solve problem {needed = key : needed problem}
      _ -> winner >>= replay problem

-- | Finds the winner again from its path. If it won by failing, this fails as it did. A node that failed only in the
-- search may have won at too low a cost, and must not pass for the answer.
replay :: Problem node -> Key -> Maybe node
replay problem (Key cost path) = go (rootOf problem) minBound (drop 1 path)
  where
    go node parent indices = case max parent (boundOf problem node) of
      !own -> case indices of
        index : rest -> go (childrenOf problem node !! index) own rest
        []
          | not (isSolutionOf problem node) -> length (childrenOf problem node) `pseq` changed
          | own /= cost -> changed
          | otherwise -> Just node
    changed = error "minimise: a node failed, and then did not"

-- | The wide search. Its ceiling is 'stride' above 'lowest', which no solution costs less than.
data Wide = Wide
  { lowest :: !Int
  , stride :: !Int
  , lastEffort :: !Int -- ^ Of the last pass that ended.
  , soFar :: !Report -- ^ Of the pass under way.
  }

rounds :: Problem node -> Board -> Maybe Key
rounds problem board = deep 0 0 (Wide minBound 0 0 unbegun) unbegun
  where
    deep !number !first !wide !before
      | null (open after) = best after
      | otherwise = widen (first + 1) wide {soFar = (soFar wide) {best = best after}}
      where
        growth = 4 ^ min 15 number
        micros = 64000 * growth
        turn tag time = Turn board tag time (4096 * growth)
        after = shareBound board (lowest wide) `pseq` pass problem (turn first micros) maxBound before {isTroubled = False}
        share = if isNothing (best after) || isTroubled after then micros else micros `div` 16
        -- In nodes. It shrinks as turns grow, so that an overshoot among slow nodes is noticed too.
        slack = 100000 `div` growth

        widen !tag !current
          | null (open report) && all (\(Key cost _) -> cost > uncut report) (best report) && uncut report < maxBound =
              continue nextRound (raised current report)
          | null (open report) = best report
          | stride current > 0 && (isTroubled report || effort report > 16 * lastEffort current + slack) =
              continue afterOvershoot current {stride = stride current `div` 4, soFar = unbegun {best = best report}}
          | otherwise = nextRound current {soFar = report}
          where
            this = turn tag share
            report = shareBound board (lowest current) `pseq` pass problem this (ceilingOf current) (soFar current)
            continue whenOver next = if isOver this report then whenOver next else widen tag next
            nextRound next = deep (number + 1) (tag + 1) next after {best = best report}
            -- A turn that possible losers have used up says nothing of how long the winner needs. A ceiling overshoots
            -- many times as it closes in, so that must not make the rounds grow.
            afterOvershoot
              | tag - first < maxWideTurns = widen (tag + 1)
              | otherwise = nextRound

-- | In one round, so that the deep search is never starved.
maxWideTurns :: Int
maxWideTurns = 64

ceilingOf :: Wide -> Int
ceilingOf wide = fromInteger (min (toInteger (maxBound :: Int)) (toInteger (lowest wide) + toInteger (stride wide)))

-- | Aims for passes that each take a few times as long as the last.
raised :: Wide -> Report -> Wide
raised wide report = Wide (uncut report + 1) next (effort report) unbegun {best = best report}
  where
    next
      | effort report < 2 * lastEffort wide = min (maxBound `div` 4) (2 * stride wide + 1)
      | effort report > 8 * lastEffort wide = stride wide `div` 2
      | otherwise = stride wide
