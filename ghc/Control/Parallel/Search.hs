-- | Lazuli's Control.Parallel.Search for GHC: @ghc -iTHIS-FOLDER Main.hs@.
--
-- These are the plain definitions. 'minimise' takes nodes in order, by cost and then from the left, on one core,
-- and keeps every open node in memory.
module Control.Parallel.Search (minimise, minimiseShowing, minimiseSorted, parAny, parAnyShowing) where

import Control.Concurrent
import Control.Exception
import Control.Monad (void)
import Lazuli.Search.InOrder (inOrder)
import System.IO.Unsafe (unsafePerformIO)
import System.Timeout (timeout)

minimise :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimise bound isSolution = inOrder (now . bound) (now . isSolution)

minimiseShowing :: (node -> String) -> (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimiseShowing _ = minimise

-- | 'minimise', where a child's bound counts as at least that of each earlier sibling. So the first child that is pruned
-- ends its list, which may be infinite.
minimiseSorted :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimiseSorted bound isSolution children root =
  head <$> minimise (ofFirst minBound bound) (ofFirst False isSolution) branches [root]
  where
    -- A list stands for its first node. The later siblings hang below that, so they inherit its cost.
    branches [] = []
    branches (node : later) = [children node, later]
    ofFirst none _ [] = none
    ofFirst _ f (node : _) = f node

-- | Each element has a thread, which starts when the one before has ended or has had 10 ms. Build with
-- @-fno-omit-yields@ if a test may loop without allocating.
parAny :: (a -> Bool) -> [a] -> Bool
{-# NOINLINE parAny #-}
parAny test items = unsafePerformIO $ do
  answer <- newEmptyMVar
  let judge x = outcomeOf (test x) >>= \verdict -> case verdict of
        Right True -> verdict <$ tryPutMVar answer verdict
        _ -> return verdict
      -- It carries the outcomes of the elements that were slow or failed, the last first.
      go earlier list = outcomeOf list >>= \cell -> case cell of
        Right (x : later) -> newEmptyMVar >>= \done -> beside (judge x >>= putMVar done) (timeout 10000 (readMVar done)) $
          \outcome -> case outcome of
            Just (Right _) -> go earlier later
            _ -> go (done : earlier) later
        _ -> do
          outcomes <- mapM readMVar (reverse earlier)
          void (tryPutMVar answer (False <$ sequence_ outcomes <* cell))
  driver <- forkIO (go [] items)
  -- This thread has no handler, so that it can be stopped and the search taken up again.
  _ <- forkIO (readMVar answer >> killThread driver)
  readMVar answer >>= either throwIO return
  where
    outcomeOf :: a -> IO (Either SomeException a)
    outcomeOf = tryJust (\e -> if fromException e == Just ThreadKilled then Nothing else Just e) . evaluate
    -- Only a thread that is still running has to be stopped at the end.
    beside action wait next = do
      thread <- forkIO action
      outcome <- wait `onException` killThread thread
      maybe (next outcome `finally` killThread thread) (const (next outcome)) outcome

parAnyShowing :: (a -> String) -> (a -> Bool) -> [a] -> Bool
parAnyShowing _ = parAny

-- | Keeps the optimiser from raising another error in its place.
now :: a -> a
{-# NOINLINE now #-}
now = unsafePerformIO . evaluate
