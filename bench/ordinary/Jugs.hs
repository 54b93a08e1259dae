{-# LANGUAGE DeriveGeneric, DeriveAnyClass, PatternSynonyms, TypeApplications #-}
-- Shortest ways to measure each amount with water jugs. Arguments: capacities.
module Main where

import Control.DeepSeq
import Control.Exception (evaluate)
import Control.Monad
import Data.Foldable
import qualified Data.IntMap.Strict as IntMap
import Data.Ord (comparing)
import Data.Sequence (Seq (..), (|>))
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import GHC.Generics (Generic)
import System.Environment
import System.Exit
import Text.Printf
import Text.Read (readMaybe)

data Move = Fill Int | Drain Int | Pour Int Int
  deriving (Show, Generic, NFData)

type Jugs = Seq Int

successors :: Jugs -> Jugs -> [(Move, Jugs)]
successors caps js = do
  (i, a) <- zip [0 ..] (toList js)
  [(Fill i, Seq.update i (Seq.index caps i) js), (Drain i, Seq.update i 0 js)] <> do
    (j, b) <- zip [0 ..] (toList js)
    let t = min a (Seq.index caps j - b)
    guard (i /= j && t > 0)
    pure (Pour i j, Seq.adjust' (+ t) j (Seq.update i (a - t) js))

bfs :: Ord s => (s -> [(m, s)]) -> s -> [(s, [m])]
bfs next s0 = go (Set.singleton s0) (Seq.singleton (s0, []))
  where
    go _ Empty = []
    go seen ((s, path) :<| queue) = (s, path) : uncurry go (foldl' push (seen, queue) (next s))
      where
        push (v, q) (m, t)
          | t `Set.member` v = (v, q)
          | otherwise = (Set.insert t v, q |> (t, m : path))

main :: IO ()
main = do
  args <- getArgs
  caps <- maybe (die "usage: jugs CAPACITY...") (pure . Seq.fromList) (traverse (readMaybe @Int) args)
  let states = bfs (successors caps) (0 <$ caps)
  plans <- evaluate . force $ IntMap.fromListWith (\_ old -> old) [(sum s, p) | (s, p) <- states]
  let (amount, plan) = maximumBy (comparing (length . snd)) (IntMap.toList plans)
  printf "%d states, %d totals\n" (length states) (IntMap.size plans)
  printf "hardest total: %d\n" amount
  for_ (zip [1 :: Int ..] (reverse plan)) $ \(i, m) -> printf "%3d. %s\n" i (show m)
