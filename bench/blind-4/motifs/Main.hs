-- Sagot's speller: finds the words that occur, with a few substitutions, in nearly all of some DNA sequences.
-- It walks a suffix trie, which is built only where a search goes. usage: motifs SEQUENCES LENGTH WIDTH ERRORS QUORUM
module Main (main) where

import Control.Monad (replicateM)
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import Data.List (foldl', sortOn)
import Data.Word (Word64)
import System.Environment (getArgs)

data Trie = Trie {sequences :: !Word64, branches :: [(Char, Trie)]}

data Match = Match {spare :: !Int, place :: Trie}

bases :: String
bases = "ACGT"

noise :: Int -> [Int]
noise = map (\x -> x `shiftR` 33 .&. 0x3fffffff) . drop 2 . iterate (\x -> x * 6364136223846793005 + 1442695040888963407)

dna :: Int -> String
dna = map (\r -> bases !! (r `shiftR` 28)) . noise

-- Random sequences, each with a damaged copy of one word, and ended by a full stop.
genome :: Int -> Int -> Int -> Int -> UArray Int Char
genome count len width errors = listArray (0, count * (len + 1) - 1) (concatMap strand [1 .. count])
  where
    strand i =
      let at : spots = noise (1000 + i)
          damaged = map (`mod` width) (take errors spots)
          copy = [if k `elem` damaged then other else base | (k, base, other) <- zip3 [0 .. width - 1] (dna 0) (dna (2000 + i))]
          (before, after) = splitAt (at `mod` (len - width)) (take (len - width) (dna i))
       in before ++ copy ++ after ++ "."

suffixTrie :: Int -> UArray Int Char -> Trie
suffixTrie len text = build (indices text)
  where
    build positions =
      Trie
        (foldl' (\set p -> setBit set (p `quot` (len + 1))) 0 positions)
        [(base, build next) | base <- bases, let next = [p + 1 | p <- positions, text ! p == base], not (null next)]

advance :: [Match] -> Char -> [Match]
advance matches letter =
  [ Match left child
  | Match errors node <- matches
  , (base, child) <- branches node
  , let left = if base == letter then errors else errors - 1
  , left >= 0
  ]

support :: [Match] -> Int
support = popCount . foldl' (\set match -> set .|. sequences (place match)) 0

spell :: Int -> Int -> String -> [Match] -> [(String, Int)]
spell quorum remaining word matches
  | found < quorum = []
  | remaining == 0 = [(reverse word, found)]
  | otherwise = concat [spell quorum (remaining - 1) (letter : word) (advance matches letter) | letter <- bases]
  where
    found = support matches

main :: IO ()
main = do
  [count, len, width, errors, quorum] <- map read <$> getArgs
  let trie = suffixTrie len (genome count len width errors)
      from prefix = spell quorum (width - length prefix) (reverse prefix) (foldl' advance [Match errors trie] prefix)
      motifs = concat (parMap rdeepseq from (replicateM 5 bases))
  putStrLn (show (length motifs) ++ " motifs")
  mapM_ (\(word, n) -> putStrLn (word ++ " in " ++ show n)) (take 3 (sortOn (negate . snd) motifs))
