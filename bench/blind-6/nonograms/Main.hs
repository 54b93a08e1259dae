-- Counts the solutions of the nonograms of random pictures. Lines are solved one at a time until nothing changes, and
-- then a cell is guessed. Most puzzles take a few guesses, and some take very many. A branch that is too deep is left open.
--
-- Arguments: the side, the percentage of black cells, the most guesses on a branch, puzzles, a seed.
module Main (main) where

import Control.Monad (foldM)
import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IntMap
import Data.IntSet (IntSet)
import qualified Data.IntSet as IntSet
import Data.List (foldl', group)
import System.Environment (getArgs)
import Text.Printf (printf)

-- | The rows are lines 0 to side - 1, and the columns follow.
data Puzzle = Puzzle {side :: Int, clues :: Array Int [Int]}

-- | The cells that may be black, and those that may be white.
data Line = Line !Int !Int

type Grid = IntMap Line

puzzle :: Int -> Int -> Int -> Puzzle
puzzle n percent seed = Puzzle n (listArray (0, 2 * n - 1) (map runs (rows ++ columns)))
  where
    black r c = noise seed (r * n + c) `mod` 100 < percent
    rows = [[black r c | c <- [0 .. n - 1]] | r <- [0 .. n - 1]]
    columns = [[black r c | r <- [0 .. n - 1]] | c <- [0 .. n - 1]]
    runs cells = [length g | g@(True : _) <- group cells]

-- | Keeps the colours that some placing of the runs gives. The clue is an automaton, whose sets of states are bit sets.
narrow :: Int -> [Int] -> Line -> Maybe Line
narrow n clue (Line mayBlack mayWhite) = fst <$> go 0 1
  where
    states = False : concat [replicate k True ++ [False] | k <- clue]
    final = length states - 1
    blacks = foldl' setBit 0 [i | (i, True) <- zip [0 ..] states] :: Int
    whites = (bit (final + 1) - 1) `xor` blacks
    accepting = bit final .|. bit (max 0 (final - 1))
    go i now
      | now == 0 = Nothing
      | i == n = if now .&. accepting == 0 then Nothing else Just (Line 0 0, now .&. accepting)
      | otherwise = do
          let allowed = (if testBit mayBlack i then blacks else 0) .|. (if testBit mayWhite i then whites else 0)
          (Line b w, alive) <- go (i + 1) ((shiftL now 1 .|. now .&. whites) .&. allowed)
          let mark colour cells = if alive .&. colour /= 0 then setBit cells i else cells
          return (Line (mark blacks b) (mark whites w), now .&. (shiftR alive 1 .|. alive .&. whites))

-- | Gives a cell its colour in one line.
paint :: Int -> Int -> Bool -> Grid -> Grid
paint line cell black = IntMap.adjust (\(Line b w) -> if black then Line b (clearBit w cell) else Line (clearBit b cell) w) line

propagate :: Puzzle -> IntSet -> Grid -> Maybe Grid
propagate p dirty grid
  | IntSet.null dirty = Just grid
  | otherwise = foldM visit (IntSet.empty, grid) (IntSet.toList dirty) >>= uncurry (propagate p)
  where
    n = side p
    visit (touched, g) l = do
      let old@(Line b w) = g IntMap.! l
      new@(Line b' w') <- narrow n (clues p ! l) old
      let changed = filter (testBit (xor b b' .|. xor w w')) [0 .. n - 1]
          across i = if l < n then n + i else i
      return ( foldr (IntSet.insert . across) (IntSet.delete l touched) changed
             , foldl' (\h i -> paint (across i) (l `mod` n) (testBit b' i) h) (IntMap.insert l new g) changed )

data Count = Count {solutions :: !Int, guesses :: !Int, open :: !Int}

solve :: Int -> Puzzle -> Count
solve deepest p = go 0 (IntSet.fromList every) (IntMap.fromList [(l, Line (bit n - 1) (bit n - 1)) | l <- every])
  where
    n = side p
    every = [0 .. 2 * n - 1]
    go depth dirty before = case propagate p dirty before of
      Nothing -> Count 0 0 0
      Just grid -> case [(r, countTrailingZeros (b .&. w)) | (r, Line b w) <- take n (IntMap.toList grid), b .&. w /= 0] of
        [] -> Count 1 0 0
        _ | depth == deepest -> Count 0 0 1
        (r, c) : _ ->
          let try black = go (depth + 1) (IntSet.fromList [r, n + c]) (paint r c black (paint (n + c) r black grid))
              (x, y) = (try True, try False)
              both = Count (solutions x + solutions y) (1 + guesses x + guesses y) (open x + open y)
          in if depth < deepest - 8 then y `par` x `pseq` both else both

main :: IO ()
main = do
  [n, percent, deepest, puzzles, seed] <- map read <$> getArgs
  let counts = parMap rseq (solve deepest . puzzle n percent . noise seed) [1 .. puzzles]
      (most, hardest) = maximum (zip (map guesses counts) [1 :: Int ..])
  printf "%d puzzles have one solution, and %d are unfinished\n" (length [() | Count 1 _ 0 <- counts]) (length (filter ((> 0) . open) counts))
  printf "%d solutions and %d guesses in all\n" (sum (map solutions counts)) (sum (map guesses counts))
  printf "puzzle %d takes %d guesses\n" hardest most

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
