-- Finds the minimal keys of a relation, and its minimal sets of columns of which one depends on the others.
-- As in TANE, the sets are visited by size, and the partition of the rows by a set refines that of a subset.
--
-- Arguments: rows, columns, a seed.
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import Data.Int (Int32)
import qualified Data.IntMap.Strict as IntMap
import Data.List (minimumBy)
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import Data.Maybe (catMaybes)
import Data.Ord (comparing)
import System.Environment (getArgs)
import Text.Printf (printf)

type Column = UArray Int Int

-- | The classes of two or more rows that agree: their members, one class after another, and their sizes.
data Partition = Partition {members :: !(UArray Int Int32), sizes :: !(UArray Int Int32)}

count :: UArray Int Int32 -> Int
count = rangeSize . bounds

-- | How many rows must go for the columns to be a key.
excess :: Partition -> Int
excess p = count (members p) - count (sizes p)

fromClasses :: [[Int32]] -> Partition
fromClasses cs = Partition (listArray (0, sum ns - 1) (concat cs)) (listArray (0, length ns - 1) (map fromIntegral ns))
  where ns = map length cs

classes :: Partition -> [[Int32]]
classes (Partition ms ns) = [[ms ! i | i <- [from .. to - 1]] | (from, to) <- zip starts (tail starts)]
  where starts = scanl (+) 0 (map fromIntegral (elems ns))

refine :: Column -> Partition -> Partition
refine column = fromClasses . concatMap split . classes
  where
    split rows = [c | c@(_ : _ : _) <- IntMap.elems (IntMap.fromListWith (++) [(column ! fromIntegral r, [r]) | r <- rows])]

-- | Columns of 3 to 60 skewed values. Every fifth is a function of two or three earlier ones.
relation :: Int -> Int -> Int -> Array Int Column
relation rows width seed = table
  where
    table = listArray (0, width - 1) (map column [0 .. width - 1] `using` parList rseq)
    column :: Int -> Column
    column c = listArray (0, rows - 1) (map cell [0 .. rows - 1])
      where
        salt = noise seed c
        values = [3, 5, 8, 12, 20, 35, 60] !! (salt `mod` 7)
        sources = [table ! (noise salt (-k) `mod` c) | k <- [1 .. 2 + c `mod` 2]]
        cell r
          | c `mod` 5 == 4 = foldl noise salt [s ! r | s <- sources] `mod` values
          | otherwise = min (noise salt (2 * r) `mod` values) (noise salt (2 * r + 1) `mod` values)

data Verdict = Key | Dependent | Free !Partition

-- | Sets of columns are descending lists. A level holds those that are neither keys nor have a dependency.
type Level = Map [Int] Partition

judge :: Array Int Column -> Level -> [Int] -> Maybe ([Int], Verdict)
judge table level set = do
  parents <- sequence [(,) c <$> Map.lookup (filter (/= c) set) level | c <- set]
  let (missing, smallest) = minimumBy (comparing (count . members . snd)) parents
      p = refine (table ! missing) smallest
      verdict
        | excess p == 0 = Key
        | excess p == minimum (map (excess . snd) parents) = Dependent
        | otherwise = Free p
  verdict `seq` return (set, verdict)

search :: Array Int Column -> Level -> [[([Int], Verdict)]]
search table level
  | null verdicts = []
  | otherwise = verdicts : search table (Map.fromList [(set, p) | (set, Free p) <- verdicts])
  where
    candidates = [c : set | set <- Map.keys level, c <- indices table, all (< c) (take 1 set)]
    verdicts = catMaybes (map (judge table level) candidates `using` parListChunk 32 rseq)

main :: IO ()
main = do
  [rows, width, seed] <- map read <$> getArgs
  let everything = fromClasses [[0 .. fromIntegral rows - 1]]
      levels = search (relation rows width seed) (Map.singleton [] everything)
  forM_ (zip [1 :: Int ..] levels) $ \(size, verdicts) ->
    printf "size %d: %d keys, %d dependencies, %d free\n" size
      (length [() | (_, Key) <- verdicts])
      (length [() | (_, Dependent) <- verdicts])
      (length [() | (_, Free _) <- verdicts])

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
