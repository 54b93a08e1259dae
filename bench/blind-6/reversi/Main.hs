-- Solves Reversi endgames exactly. It is a principal variation search: the likeliest move is valued first, and the
-- others are then refuted in parallel with null windows. Those that turn out better are searched again.
--
-- Arguments: empty squares, games, a seed.
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl', sortOn)
import Data.Word (Word64)
import System.Environment (getArgs)
import Text.Printf (printf)

-- | The discs of the player to move, and those of the other.
data Board = Board !Word64 !Word64

empties :: Board -> Int
empties (Board mine theirs) = 64 - popCount (mine .|. theirs)

pass :: Board -> Board
pass (Board mine theirs) = Board theirs mine

-- | The union of a result over the eight directions.
around :: ((Word64 -> Word64) -> Word64) -> Word64
around f = f (`shiftL` 8) .|. f (`shiftR` 8) .|. f (east . (`shiftL` 1)) .|. f (east . (`shiftL` 9)) .|. f (east . (`shiftR` 7))
       .|. f (west . (`shiftR` 1)) .|. f (west . (`shiftR` 9)) .|. f (west . (`shiftL` 7))
  where
    east = (.&. 0xfefefefefefefefe)
    west = (.&. 0x7f7f7f7f7f7f7f7f)
{-# INLINE around #-}

-- | The discs that are reached from some squares by steps over those discs alone.
run :: (Word64 -> Word64) -> Word64 -> Word64 -> Word64
run step discs = go 0
  where go found front = let next = step front .&. discs in if next == 0 then found else go (found .|. next) next
{-# INLINE run #-}

legal :: Board -> Word64
legal (Board mine theirs) = around (\step -> step (run step theirs mine)) .&. complement (mine .|. theirs)

play :: Board -> Word64 -> Board
play (Board mine theirs) square = Board (theirs `xor` flipped) (mine .|. flipped .|. square)
  where flipped = around (\step -> let line = run step theirs square in if step line .&. mine /= 0 then line else 0)

successors :: Board -> [Board]
successors board = map (play board) (singles (legal board))
  where
    singles 0 = []
    singles set = let low = set .&. negate set in low : singles (set `xor` low)

-- | The final lead of the player to move, or a bound on it if it lies outside the window.
value :: Int -> Int -> Board -> Int
value alpha beta board@(Board mine theirs) = case ordered of
  [] | legal (pass board) == 0 -> popCount mine - popCount theirs
     | otherwise -> reply alpha (pass board)
  eldest : younger
    | first >= beta -> first
    | empties board >= 13 -> improve first (zip younger (parMap rseq (scout (max alpha first)) younger))
    | otherwise -> serial first younger
    where first = reply alpha eldest
  where
    ordered = if empties board > 5 then sortOn (popCount . legal) (successors board) else successors board
    reply a next = negate (value (-beta) (-a) next)
    scout a next = negate (value (-a - 1) (-a) next)
    serial best (next : rest) | best < beta = serial (max best (reply (max alpha best) next)) rest
    serial best _ = best
    improve start = go start
      where
        go best ((next, bound) : rest)
          | best >= beta = best
          | bound <= max alpha start || bound >= beta = go (max best bound) rest
          | otherwise = go (max best (reply (max alpha best) next)) rest
        go best [] = best

-- | A position after random play.
position :: Int -> Int -> Board
position left seed = foldl' move (Board 0x0000000810000000 0x0000001008000000) [1 .. 60 - left]
  where
    move board turn = case (successors board, successors (pass board)) of
      ([], []) -> board
      ([], options) -> pick options
      (options, _) -> pick options
      where pick options = options !! (noise seed turn `mod` length options)

main :: IO ()
main = do
  [left, games, seed] <- map read <$> getArgs
  forM_ [1 .. games] $ \game -> printf "game %d: %+d\n" game (value (-65) 65 (position left (noise seed game)))

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
