{-# LANGUAGE FlexibleContexts, DerivingStrategies, NamedFieldPuns, TupleSections #-}
-- Hill-climbs towards a high-scoring Boggle board for a made-up dictionary.
-- Arguments: words, steps, seed.
module Main where

import Control.Monad.RWS.Strict
import Control.Monad.State.Strict (evalState)
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Map.Strict as M
import Data.Maybe
import qualified Data.Set as S
import System.Environment
import Text.Printf

data Trie = Trie { word :: Maybe String, children :: M.Map Char Trie } deriving stock Show
type Board = Array (Int, Int) Char

addWord :: Trie -> String -> Trie
addWord root w = go w root
  where
    go [] t = t { word = Just w }
    go (c : cs) t@Trie{children} =
      t { children = M.alter (Just . go cs . fromMaybe (Trie Nothing M.empty)) c children }

random :: MonadState Int m => Int -> m Int
random n = state $ \s -> let s' = s * 48271 `mod` 2147483647 in s' `seq` (s' `mod` n, s')

letter :: MonadState Int m => m Char
letter = ("eeeaattoinshrdlu" !!) <$> random 16

score :: Trie -> Board -> Int
score root board = getSum . foldMap points $ foldMap (walk root (0 :: Int)) (indices board)
  where
    points w = Sum (max 1 (length w - 3))
    walk Trie{children} used p@(r, c)
      | inRange (bounds board) p, let i = index (bounds board) p, not (testBit used i)
      , Just t <- M.lookup (board ! p) children
      = foldMap S.singleton (word t) <> S.unions [walk t (setBit used i) (r + a, c + b) | a <- [-1 .. 1], b <- [-1 .. 1]]
      | otherwise = S.empty

improve :: (Board, Int) -> Int -> RWS Trie [(Int, Int)] Int (Board, Int)
improve (board, best) step = do
  p <- (`divMod` 4) <$> random 16
  board' <- (board //) . pure . (p,) <$> letter
  s <- asks (`score` board')
  when (s > best) $ tell [(step, s)]
  pure $! if s >= best then (board', s) else (board, best)

main :: IO ()
main = do
  [n, steps, seed] <- map read <$> getArgs
  let ws = evalState (replicateM n (random 6 >>= \k -> replicateM (k + 3) letter)) seed
      start = listArray ((0, 0), (3, 3)) (concat ws)
      ((board, best), history) = evalRWS (foldM improve (start, 0) [1 .. steps]) (foldl' addWord (Trie Nothing M.empty) ws) (seed + 1)
  forM_ [0 .. 3] $ \r -> putStrLn [board ! (r, c) | c <- [0 .. 3]]
  printf "score %d after %d improvements, the last at step %d\n" best (length history) (fst (last history))
