-- Hill-climbs for high-scoring 4x4 Boggle boards. The random lexicon is held as
-- a minimal acyclic automaton, whose states count the words that they accept,
-- so that a walk through it also gives a word's number.
-- Arguments: words, restarts, steps per climb, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Data.Array
import qualified Data.IntMap.Strict as IM
import qualified Data.IntSet as IS
import qualified Data.Map.Strict as M
import qualified Data.Set as S

data State = State { name :: !Int, final :: !Bool, size :: !Int, arcs :: !(IM.IntMap Arc) }
data Arc = Arc !Int !State  -- the number of words skipped, and the target
type Register = M.Map (Bool, [(Int, Int)]) State

-- | The state for a sorted list of suffixes, reusing an equivalent one if any.
build :: Register -> [[Int]] -> (Register, State)
build reg ws = case M.lookup key reg' of
    Just s -> (reg', s)
    Nothing -> (M.insert key new reg', new)
  where
    groups = groupBy (\a b -> head a == head b) (filter (not . null) ws)
    letters = map (head . head) groups
    (reg', kids) = mapAccumL build reg (map (map tail) groups)
    fin = any null (take 1 ws)
    key = (fin, zip letters (map name kids))
    skips = scanl (+) (fromEnum fin) (map size kids)
    new = State (M.size reg') fin (last skips) (IM.fromList (zip letters (zipWith Arc skips kids)))

neighbours :: Array Int [Int]
neighbours = listArray (0, 15)
  [ [4 * a + b | a <- [0 .. 3], b <- [0 .. 3], max (abs (a - r)) (abs (b - c)) == 1]
  | r <- [0 .. 3], c <- [0 .. 3] ]

score :: State -> Array Int Int -> Int
score root board = IS.size (foldl' (walk root 0 0) IS.empty [0 .. 15])
  where
    walk :: State -> Int -> Int -> IS.IntSet -> Int -> IS.IntSet
    walk s used k found cell
      | testBit used cell = found
      | otherwise = case IM.lookup (board ! cell) (arcs s) of
          Nothing -> found
          Just (Arc d t) -> foldl' (walk t (setBit used cell) (k + d))
            (if final t then IS.insert (k + d) found else found) (neighbours ! cell)

letter :: Int -> Int
letter r = (r `mod` 26) * (r `div` 26 `mod` 27) `div` 26

climb :: State -> Int -> Int -> (Int, String)
climb root steps seed = fmap (map (toEnum . (+ 97)) . elems) (foldl' try (score root b0, b0) [1 .. steps])
  where
    b0 = listArray (0, 15) [letter (rand seed (-i)) | i <- [0 .. 15]]
    try (s, b) i = let b' = b // [(rand seed (2 * i) `mod` 16, letter (rand seed (2 * i + 1)))]
                       s' = score root b'
                   in if s' >= s then (s', b') else (s, b)

main :: IO ()
main = do
  [n, restarts, steps, seed] <- map read <$> getArgs
  let word r = [letter (rand r j) | j <- [1 .. 3 + r `mod` 6]]
      root = snd (build M.empty (S.toList (S.fromList (map (word . rand seed) [1 .. n]))))
      results = root `seq` parMap rdeepseq (climb root steps . rand (seed + 1)) [1 .. restarts]
  print (size root, name root + 1)
  print (maximum results, sum (map fst results))

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
