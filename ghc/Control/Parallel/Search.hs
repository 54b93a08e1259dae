-- | Lazuli's Control.Parallel.Search for GHC: @ghc -iTHIS-FOLDER Main.hs@.
--
-- This is the plain definition. It takes nodes in order, by cost and then from the left, on one core, and keeps
-- every open node in memory.
module Control.Parallel.Search (minimise, minimiseShowing) where

import Control.Exception
import qualified Data.Map as Map
import GHC.Conc (pseq)
import System.IO.Unsafe (unsafePerformIO)

data Open node = Unbounded node | Bounded node

minimise :: (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimise bound isSolution children root = search (Map.singleton (minBound, []) (Unbounded root))
  where
    -- A node waits at its parent's cost until its own is needed. So whatever fails here is the winner.
    search open = case Map.minViewWithKey open of
      Nothing -> Nothing
      Just (((cost, path), Unbounded node), others) ->
        let own = max cost (now (bound node)) in own `pseq` search (Map.insert (own, path) (Bounded node) others)
      Just (((cost, path), Bounded node), others)
        | now (isSolution node) -> Just node
        | otherwise -> search (foldr add others (zip [0 :: Int ..] (children node)))
        where
          add (index, child) = Map.insert (cost, path ++ [index]) (Unbounded child)

minimiseShowing :: (node -> String) -> (node -> Int) -> (node -> Bool) -> (node -> [node]) -> node -> Maybe node
minimiseShowing _ = minimise

-- | Keeps the optimiser from raising another error in its place.
now :: a -> a
{-# NOINLINE now #-}
now = unsafePerformIO . evaluate
