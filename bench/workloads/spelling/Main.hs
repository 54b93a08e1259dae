-- Corrects misspelt words by walking a trie with rows of edit distances. The trie is built lazily, by grouping.
-- Arguments: words, queries, greatest distance.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import qualified Data.Map as M
import System.Environment (getArgs)

data Trie = Trie Bool (M.Map Char Trie)

build :: [String] -> Trie
build ws = Trie (any null ws) (M.map build (M.fromListWith (++) [(c, [rest]) | c : rest <- ws]))

size :: Trie -> Int
size (Trie isWord children) = fromEnum isWord + sum (map size (M.elems children))

-- | The distances of the words that are near enough.
near :: Int -> String -> Trie -> [Int]
near limit query = go [0 .. length query]
  where
    go row (Trie isWord children) =
      [last row | isWord, last row <= limit]
        ++ concat [go next child | (c, child) <- M.toList children, let next = step c row, minimum next <= limit]
    step c row = scanl cell (head row + 1) (zip3 query row (tail row))
      where cell left (q, diagonal, above) = minimum [left + 1, above + 1, diagonal + fromEnum (q /= c)]

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

word :: Int -> String
word i = ["etaoinshrdlu" !! (mix (mix i 1) k `mod` 12) | k <- [1 .. 5 + mix i 2 `mod` 5]]

main :: IO ()
main = do
  [n, queries, limit] <- map read <$> getArgs
  let trie = build (map word [1 .. n])
      correct q = let found = near limit ('e' : drop 1 (word (mix q 3 `mod` n))) trie in (length found, sum found)
      results = map correct [1 .. queries] `using` parListChunk 4 rdeepseq
  print (size trie)
  print (sum (map fst results), sum (map snd results))
