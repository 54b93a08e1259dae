{-# LANGUAGE ExistentialQuantification, FlexibleContexts, RecordWildCards, ScopedTypeVariables, ViewPatterns #-}

import Data.List (unfoldr)
import qualified Data.Set as Set

data Puzzle = forall s. (Ord s, Show s) => Puzzle {name :: String, start :: !s, moves :: s -> [s]}

data Stream a = forall s. Stream (s -> Maybe (a, s)) s

data Shown = forall a. Show a => a :& !Int | forall f a. (Foldable f, Show (f a)) => Many (f a) | None

data Keyed k = Ord k => Keyed [k]

reachable :: Ord s => (s -> [s]) -> Set.Set s -> [s] -> Set.Set s
reachable _ seen [] = seen
reachable next seen (s : rest)
  | s `Set.member` seen = reachable next seen rest
  | otherwise = reachable next (Set.insert s seen) (next s ++ rest)

solve :: Puzzle -> String
solve Puzzle {..} = name ++ ": " ++ shown (Set.findMax everything) ++ shown (Set.size everything)
  where
    everything = reachable moves Set.empty [start]
    shown x = show x ++ " "

instance Functor Stream where
  fmap f (Stream step seed) = Stream (\s -> fmap (\(x, later) -> (f x, later)) (step s)) seed

instance Show Shown where
  show (x :& 0) = show x
  show ((x :: a) :& n) | n > 0 = show (replicate n x :: [a])
  show (Many xs) = show (length xs, xs)
  show _ = "none"

both :: Shown -> Shown -> String
both (a :& _) (id -> b :& _) = show (a, b)
both a b
  | Many xs <- a, Many ys <- b = show (null xs, ys)
  | otherwise = "neither"

largest :: Keyed k -> k
largest (Keyed ks) = maximum ks

main :: IO ()
main = do
  let doubling = Puzzle "doubling" (1 :: Int) (\n -> [2 * n `mod` 11])
      puzzles = [doubling, Puzzle {name = "words", start = "abc", moves = \w -> [drop 1 w]}]
  mapM_ (putStrLn . solve) (puzzles ++ [(head puzzles) {name = "again"}])
  print (map name puzzles, [show s | Puzzle _ s _ <- puzzles])
  case fmap (* 2) (Stream (\n -> if n > 3 then Nothing else Just (n, n + 1)) (1 :: Int)) of
    Stream step seed -> print (unfoldr step seed)
  let items = zipWith (:&) "xyz" [0, 2, -1] ++ [Many (Just 'a'), Many [True], None]
  print (items, zipWith both items (drop 1 items), largest (Keyed "key"))
  _ :& n <- pure (() :& 3)
  print n
