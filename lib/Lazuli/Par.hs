{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ExistentialQuantification #-}
{-# LANGUAGE RankNTypes #-}

-- | The monad Par, over sparks. journal/par.md has the reasons.
--
-- A task is a lazy 'Trace' of its effects. Evaluating it to its next effect is pure, so it is sparked, and may be lent,
-- lost or repeated. Only the effects need order. One loop applies them, to the state of a runST, in an order that
-- depends on the program alone. So it alone fills an IVar, and it never sees a task twice.
--
-- A spawned task that only spawns and waits for its own children needs no loop: 'alone' runs it all within its spark.
module Lazuli.Par (Par, IVar, runPar, fork, new, newFull_, get, put_, spawn_) where

import Control.DeepSeq (NFData (..), rwhnf)
import Control.Monad (ap, liftM)
import Control.Parallel (par, pseq)
import qualified Data.IntMap as IntMap
import Data.STRef
import Lazuli.Prim (constructorIndex, writeByte)
import Lazuli.Search.Board (varyingMark)
import Lazuli.ST

newtype Par a = Par (forall r. (a -> Trace r) -> Trace r)

data Trace r
  = Done r
  | Fork (Trace ()) (Trace r)
  | forall a. New (Contents a) (IVar a -> Trace r)
  | forall a. Get (IVar a) (a -> Trace r)
  | forall a. Put (IVar a) a (Trace r)
  | forall a. Spawn (Par a) (IVar a -> Trace r)

-- | The key of a cell that one evaluation of one runPar has made. No other has that key: see Note [Cells].
data Owner = Owner !(Cell ())

instance Eq Owner where
  Owner a == Owner b = constructorIndex a == constructorIndex b

data IVar a
  = Variable !Owner !(STRef RealWorld (Contents a)) Anchor
  | -- | Of a task that 'alone' has spawned, and is known by its place among those.
    Future !Owner [Int] (Outcome a)

-- | It is never evaluated. While any node can reach it, its IVar's cell is kept: see Note [Cells].
type Anchor = Int

variable :: Owner -> STRef RealWorld (Contents a) -> IVar a
{-# NOINLINE variable #-}
variable owner ref@(STRef number cell) = let !mark = varyingMark number in Variable owner ref (anchorOf mark number cell)

anchorOf :: Int -> Int -> Cell a -> Anchor
{-# NOINLINE anchorOf #-}
anchorOf !mark !number cell = mark + number + constructorIndex cell

-- | The latest of the tasks that wait comes first.
data Contents a = Full a | Empty [a -> Trace ()]

instance Eq (IVar a) where
  Variable _ a _ == Variable _ b _ = a == b
  Future _ a _ == Future _ b _ = a == b
  _ == _ = False

instance NFData (IVar a) where
  rnf = rwhnf

instance Functor Par where
  fmap = liftM

instance Applicative Par where
  pure x = Par (\rest -> rest x)
  (<*>) = ap

instance Monad Par where
  {-# INLINE (>>=) #-}
  Par m >>= f = Par (\rest -> m (\x -> before (f x) rest))

before :: Par a -> (a -> Trace r) -> Trace r
{-# INLINE before #-}
before (Par m) = m

fork :: Par () -> Par ()
fork task = Par (\rest -> Fork (before task Done) (rest ()))

new :: Par (IVar a)
new = Par (New (Empty []))

newFull_ :: a -> Par (IVar a)
newFull_ x = Par (\rest -> x `pseq` New (Full x) rest)

get :: IVar a -> Par a
get v = Par (\rest -> v `pseq` Get v rest)

put_ :: IVar a -> a -> Par ()
put_ v x = Par (\rest -> x `pseq` v `pseq` Put v x (rest ()))

spawn_ :: Par a -> Par (IVar a)
spawn_ task = Par (Spawn task)

-- | Whether a task and all that it has spawned have ended, with no other effect. Only then is there a result.
data Outcome a = Outcome {hasEnded :: Bool, _result :: a}

-- It notes only whether each child that it has not read has ended. The collector takes that out of the child's outcome.
alone :: Owner -> [Int] -> Par a -> Outcome a
{-# NOINLINE alone #-}
alone owner place task = go 0 IntMap.empty (before task Done)
  where
    go !count !unread trace = case trace of
      Spawn child rest ->
        let outcome = alone owner (count : place) child
            future = Future owner (count : place) outcome
         in outcome `par` go (count + 1) (IntMap.insert count (hasEnded outcome) unread) (rest future)
      Get (Future other (number : parent) outcome) rest | other == owner, Outcome True x <- outcome ->
        go count (if parent == place then IntMap.delete number unread else unread) (rest x)
      Done x | x `pseq` and unread -> Outcome True x
      _ -> Outcome False (error "runPar: a task needs the loop")

-- | The tasks that are ready, latest first, and how many wait for an IVar.
--
-- A round takes each of its tasks as far as its next effect. They are all sparks by then, so they run side by side.
-- A task that has forked, or made an IVar, may have more to start. So such tasks get rounds before the others.
data Agenda = Agenda {urgent :: [Task], others :: [Task], waiting :: !Int}

-- | With whether it has forked since it last waited.
data Task = Task !Bool (Trace ())

runPar :: Par a -> a
{-# NOINLINE runPar #-}
runPar root = runST (action (perform (schedule root)))

schedule :: Par a -> ST RealWorld a
schedule root = do
  action (\token -> let !anchored = writeByte token 1 1 in done anchored ())
  inUse <- newSTRef 0
  STRef _ cell <- newSTRef ()
  let !owner = Owner cell
  answer <- newSTRef (Empty [])
  let !result = variable owner answer
  -- The root's result is not evaluated, so this is no put_.
  rounds owner inUse (Agenda [] [Task False (before root (\x -> Put result x (Done ())))] 0)
  contents <- readSTRef answer
  case contents of
    Full x -> pure x
    Empty _ -> unanswered

-- | The reference holds the anchor of the IVar that is being read or written.
rounds :: Owner -> STRef RealWorld Anchor -> Agenda -> ST RealWorld ()
rounds owner inUse agenda = case agenda of
  Agenda [] [] 0 -> pure ()
  Agenda [] [] _ -> unanswered
  Agenda [] tasks _ -> turns (reverse tasks) agenda {others = []}
  Agenda tasks _ _ -> turns (reverse tasks) agenda {urgent = []}
  where
    turns [] !left = rounds owner inUse left
    turns (Task isParent trace : later) !left = case trace of
      Done () -> turns later left
      New contents rest -> newSTRef contents >>= \ref -> let !v = variable owner ref in goOn True (Task isParent (rest v)) left
      Fork child rest -> child `par` goOn True (Task True rest) left {others = Task False child : others left}
      Spawn child rest -> do
        ref@(STRef number _) <- newSTRef (Empty [])
        let !v = variable owner ref
            finish x = before (put_ v x) Done
            whole = case alone owner [number] child of
              Outcome True x -> finish x
              _ -> before child finish
        turns (Task isParent (Fork whole (rest v)) : later) left
      Get (Future other _ (Outcome True x)) rest | other == owner -> resume (rest x) left
      Get (Variable other ref anchor) rest | other == owner -> open ref anchor >>= \contents -> case contents of
        Full x -> resume (rest x) left
        Empty tasks -> writeSTRef ref (Empty (rest : tasks)) >> turns later left {waiting = waiting left + 1}
      Put (Variable other ref anchor) x rest | other == owner -> open ref anchor >>= \contents -> case contents of
        Full _ -> secondPut
        Empty tasks -> writeSTRef ref (Full x) >> (resume rest $! foldr (wake x) left tasks)
      Put (Future other _ _) _ _ | other == owner -> secondPut
      _ -> fail "runPar: an IVar is used outside the runPar that made it"
      where
        resume rest = goOn isParent (Task isParent rest)
        goOn isUrgent task@(Task _ rest) next@(Agenda first second count)
          | null later && null first && (isUrgent || null second) = turns [task] next -- It is not worth a spark.
          | isUrgent = rest `par` turns later (Agenda (task : first) second count)
          | otherwise = rest `par` turns later (Agenda first (task : second) count)
    open :: STRef RealWorld a -> Anchor -> ST RealWorld a
    open ref anchor = writeSTRef inUse anchor >> readSTRef ref
    wake x rest (Agenda first second count) =
      let trace = rest x in trace `par` Agenda first (Task False trace : second) (count - 1)

unanswered, secondPut :: ST s a
unanswered = fail "runPar: a get waits for an IVar that nothing puts"
secondPut = fail "runPar: multiple put to one IVar"
