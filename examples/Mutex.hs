{-# LANGUAGE DeriveGeneric #-}

-- | Checks the filter lock, in which each process must climb every level before it enters, and waits at a level for as
-- long as it was the last to come there and another is as high. Arguments: right or wrong, and the number of processes.
-- The wrong lock says that it came last before it says where it is.
module Main (main) where

import qualified Control.Parallel.Table as Table
import GHC.Generics (Generic)
import System.Environment (getArgs)

data Step = Idle | Announce Int | GiveWay Int | Wait Int | Inside
  deriving (Eq, Show, Generic)

data State = State {steps :: [Step], heights :: [Int], lastAt :: [Int]}
  deriving (Show, Generic)

instance Table.Key Step
instance Table.Key State

-- | Any one process takes its next step.
moves :: Bool -> State -> [State]
moves isRight state@(State current high latest) = concat (zipWith move [0 ..] current)
  where
    top = length current - 1
    begin level = if isRight then Announce level else GiveWay level
    move i step = case step of
      Idle -> [to (begin 1)]
      Announce level -> [(to (if isRight then GiveWay level else Wait level)) {heights = set i level high}]
      GiveWay level -> [(to (if isRight then Wait level else Announce level)) {lastAt = set (level - 1) i latest}]
      Wait level -> [to (if level == top then Inside else begin (level + 1)) | mayPass level]
      Inside -> [(to Idle) {heights = set i 0 high}]
      where
        to next = state {steps = set i next current}
        mayPass level = latest !! (level - 1) /= i || all (< level) (set i 0 high)

set :: Int -> a -> [a] -> [a]
set i x xs = take i xs ++ x : drop (i + 1) xs

collides :: State -> Bool
collides state = length (filter (== Inside) (steps state)) > 1

main :: IO ()
main = do
  [lock, count] <- getArgs
  let n = read count
      start = State (replicate n Idle) (replicate n 0) (replicate (n - 1) 0)
      next = moves (lock == "right")
      sizes = map Table.size (Table.levels next [start])
  case Table.shortestPath next collides [start] of
    Just path -> mapM_ (print . steps) path
    Nothing -> putStrLn ("safe: " ++ show (sum sizes) ++ " states in " ++ show (length sizes) ++ " levels")
