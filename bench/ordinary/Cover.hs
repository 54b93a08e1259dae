{-# LANGUAGE ViewPatterns, MultiWayIf #-}
-- Minimum vertex cover of a random sparse graph by branch and reduce, splitting
-- into components, with a memo table. Arguments: vertices, edges, seed.
module Main where

import Control.Arrow ((&&&))
import Control.Monad.State.Strict
import Data.Bifunctor (bimap)
import Data.Foldable
import Data.Graph
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IM
import Data.IntSet (IntSet)
import qualified Data.IntSet as IS
import qualified Data.List.NonEmpty as NE
import qualified Data.Map.Strict as M
import Data.Semigroup (Arg (..))
import Data.Tuple (swap)
import System.Environment
import Text.Printf

type G = IntMap IntSet

randomEdges :: Int -> Int -> [Edge]
randomEdges n = filter (uncurry (/=)) . pairs . tail . iterate (\s -> s * 48271 `mod` 2147483647)
  where pairs (a : b : r) = bimap (`mod` n) (`mod` n) (a, b) : pairs r

without :: IntSet -> G -> G
without vs = IM.filter (not . IS.null) . IM.map (IS.\\ vs) . (`IM.withoutKeys` vs)

pieces :: G -> [G]
pieces g = [ IM.restrictKeys g (IS.fromList (flattenSCC c))
           | c <- stronglyConnComp [(v, v, IS.toList ns) | (v, ns) <- IM.toList g] ]

cover :: G -> State (M.Map IntSet Int) Int
cover g
  | IM.null g = pure 0
  | Just ns <- find ((== 1) . IS.size) g = (+ 1) <$> cover (without ns g)
  | otherwise = sum <$> traverse connected (pieces g)

connected :: G -> State (M.Map IntSet Int) Int
connected g@(IM.keysSet -> key) = gets (M.lookup key) >>= maybe compute pure
  where
    Arg degree v = maximum [Arg (IS.size ns) u | (u, ns) <- IM.toList g]
    taking vs = (+ IS.size vs) <$> cover (without vs g)
    compute = do
      r <- if | degree <= 2 -> pure ((IM.size g + 1) `div` 2)
              | otherwise -> min <$> taking (IS.singleton v) <*> taking (g IM.! v)
      r <$ modify' (M.insert key r)

main :: IO ()
main = do
  (map read -> [n, m, seed]) <- getArgs
  let es = take m (randomEdges n seed)
      g = IM.fromListWith (<>) (fmap IS.singleton <$> es ++ map swap es)
      (size, memo) = runState (cover g) M.empty
      degrees = map (NE.head &&& length) . NE.group . NE.sort . NE.fromList $ IS.size <$> toList g
  printf "degrees %s\ncover %d, %d subproblems\n" (show degrees) size (M.size memo)
