-- The container relocation problem: take numbered containers out of a bay in order, moving as few
-- as possible. Only those above the next to leave may be moved. Iterative deepening finds the
-- first shortest plan, and the first ten levels of each pass are sparked.
-- Arguments: the number of stacks, their height at the start, and a seed for each bay.
module Main (main) where

import Control.Monad (forM_, msum)
import Control.Parallel.Strategies (parList, rseq, using)
import Data.List (sortOn, tails)
import Data.Maybe (mapMaybe)
import System.Environment (getArgs)

-- | Stacks, each with its top first.
type Bay = [[Int]]

-- | A container, and the stack to which it goes.
type Move = (Int, Int)

randomBay :: Int -> Int -> Int -> Bay
randomBay stacks height seed = [take height (drop (i * height) shuffled) | i <- [0 .. stacks - 1]]
  where
    randoms = drop 5 (iterate (\x -> x * 48271 `mod` 2147483647) seed)
    shuffled = map fst (sortOn snd (zip [1 .. stacks * height] randoms))

-- | Takes out containers while the next one is on top.
retrieve :: Int -> Bay -> (Int, Bay)
retrieve next bay = case break ((== [next]) . take 1) bay of
  (before, stack : after) -> retrieve (next + 1) (before ++ tail stack : after)
  _ -> (next, bay)

-- | The containers that lie above an earlier one. Each must move at least once.
blocking :: Bay -> Int
blocking bay = length [() | stack <- bay, c : under <- tails stack, any (< c) under]

-- | The moves, tightest fit first, each with 1 if the container will have to move again.
moves :: Int -> Int -> Bay -> [(Int, Move, Bay)]
moves room next bay =
  [ (if least < c then 1 else 0, (c, to), zipWith (change to) [0 ..] bay)
  | (to, least) <- sortOn (fit . snd) targets
  ]
  where
    (from, c) = head [(i, head stack) | (i, stack) <- zip [0 :: Int ..] bay, next `elem` stack]
    targets = [(i, minimum (1000 : stack)) | (i, stack) <- zip [0 ..] bay, i /= from, length stack < room]
    fit least = if least > c then least else 2000 - least
    change to i stack
      | i == from = tail stack
      | i == to = c : stack
      | otherwise = stack

-- | The first plan with at most `slack` moves beyond those of the blocking containers.
search :: Int -> Int -> Int -> (Int, Bay) -> Maybe [Move]
search room depth slack (next, bay)
  | all null bay = Just []
  | depth < 10 = msum (branches `using` parList rseq)
  | otherwise = msum branches
  where
    branches =
      [ (move :) <$> search room (depth + 1) (slack - waste) (retrieve next bay')
      | (waste, move, bay') <- moves room next bay
      , waste <= slack
      ]

solve :: Int -> Bay -> [Move]
solve room bay = head (mapMaybe (\slack -> search room 0 slack (retrieve 1 bay)) [0 ..])

main :: IO ()
main = do
  stacks : height : seeds <- map read <$> getArgs
  forM_ seeds $ \seed -> do
    let bay = randomBay stacks height seed
        plan = solve (height + 2) bay
        ending = unwords [show c ++ ">" ++ show to | (c, to) <- drop (length plan - 3) plan]
    putStrLn ("bay " ++ show seed ++ ": " ++ show (length plan) ++ " moves, ending " ++ ending)
