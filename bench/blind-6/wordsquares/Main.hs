-- Counts the word squares of an invented language that start with given words. A square reads the same across and down.
--
-- Arguments: the side, the number of words drawn, how many of them to try as the first row, a seed.
module Main (main) where

import Control.Applicative ((<|>))
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

newtype Trie = Trie {branches :: Map Char Trie}

fromWords :: [String] -> Trie
fromWords ws = Trie (Map.map fromWords (Map.fromListWith (++) [(c, [rest]) | c : rest <- ws]))

-- | Vowels and consonants tend to alternate, and some letters are much commoner than others.
invent :: Int -> Int -> String
invent len seed = take len (go 1 (noise seed 0 `mod` 4 == 0))
  where
    go i vowel = pick (if vowel then vowels else consonants) (noise seed i) : go (i + 2) (vowel == repeats)
      where repeats = noise seed (i + 1) `mod` 10 < (if vowel then 2 else 4)
    pick letters r = letters !! (r `mod` length letters)
    vowels = "eeeeeaaaaiiiooouuy"
    consonants = "ssssrrrrttttnnnlllddccmmppgghhbbfkwvzxjq"

-- | The ways to finish a row, each with what is then left of the tries of the columns that it crosses.
endings :: Trie -> [Trie] -> [(String, [Trie])]
endings _ [] = [("", [])]
endings row (column : columns) =
  [ (c : cs, column' : columns')
  | (c, (row', column')) <- Map.toList (Map.intersectionWith (,) (branches row) (branches column))
  , (cs, columns') <- endings row' columns
  ]

-- | The next row, from the diagonal on. It is the same word as the first unfinished column.
nextRows :: [Trie] -> [(String, [Trie])]
nextRows [] = []
nextRows (diagonal : columns) =
  [(c : cs, columns') | (c, row) <- Map.toList (branches diagonal), (cs, columns') <- endings row columns]

-- | The upper triangles of the squares that complete some columns.
triangles :: [Trie] -> [[String]]
triangles [] = [[]]
triangles columns = [w : ws | (w, columns') <- nextRows columns, ws <- triangles columns']

mirror :: [String] -> [String]
mirror upper = [[upper !! j !! (i - j) | j <- [0 .. i - 1]] ++ row | (i, row) <- zip [0 ..] upper]

-- | How many squares there are, and the first.
data Tally = Tally !Int !(Maybe [String])

instance Semigroup Tally where
  Tally a x <> Tally b y = Tally (a + b) (x <|> y)

total :: [Tally] -> Tally
total = foldl' (<>) (Tally 0 Nothing)

headedBy :: Trie -> String -> Tally
headedBy dictionary top = case mapM (`Map.lookup` branches dictionary) (tail top) of
  Nothing -> total []
  Just columns -> total (map below (nextRows columns) `using` parListChunk 100 rseq)
  where
    below (second, columns) = total [Tally 1 (Just (mirror (top : second : rest))) | rest <- triangles columns]

main :: IO ()
main = do
  [side, drawn, headwords, seed] <- map read <$> getArgs
  let vocabulary = [invent side (noise seed i) | i <- [1 .. drawn]]
      dictionary = fromWords vocabulary
      Tally found example = total (parMap rseq (headedBy dictionary) (take headwords vocabulary))
  putStrLn (show found ++ " squares")
  mapM_ (putStrLn . unwords) example

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
