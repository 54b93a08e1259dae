-- Sparks that reach two files of stored data, of one size, in several ways.
import Control.Parallel.Strategies
import Data.Array
import qualified Data.ByteString as B
import Data.List (foldl')
import qualified Data.Map.Strict as Map
import System.Environment

probe :: Int -> B.ByteString -> Int -> Int
probe steps text seed = foldl' step seed [1 .. steps]
  where step a i = (a * 31 + i + fromIntegral (B.index text (a * 199 `rem` B.length text))) `rem` 1000003

main = do
  [how, partsText, stepsText] <- getArgs
  [one, other] <- mapM B.readFile ["one", "other"]
  let parts = [1 .. read partsText]
      look = probe (read stepsText)
      file p = if even p then one else other
      window p = B.take 5000 (B.drop (p * 7919 `rem` 1000000) (file p))
      index = Map.fromList [(p, window p) | p <- [0 .. 4999]]
      tree depth p
        | depth == 0 = look (file p) p
        | otherwise = sum (parMap rseq (tree (depth - 1)) [2 * p, 2 * p + 1])
      cells = listArray (0, 999) [probe 20 (file i) i + (if i < 2 then 0 else cells ! (i `div` 2)) | i <- [0 .. 999]]
      -- Cheap thunks, which are copied, and are the only way to the files.
      windows = listArray (0, 4999) [(probe 3 (window i) i, window i) | i <- [0 .. 4999]]
      hoard p = Map.fromList [(k, window (k + p)) | k <- [1 .. 3000]]
  print $ case how of
    "whole" -> parMap rseq (\p -> look one p + look other p) parts
    "results" -> map (\text -> probe 100 text 1) (parMap rseq (\p -> window (look (file p) p)) parts)
    "map" -> index `seq` parMap rseq (\p -> sum [look (index Map.! (p * k `rem` 5000)) p | k <- [3, 1001]]) parts
    "maps" -> let made = parMap rseq (\p -> hoard (look (file p) p)) parts
               in map (sum . map (\text -> probe 1 text 1) . Map.elems) made ++ map Map.size made
    "tree" -> [tree (length (takeWhile (< length parts) (iterate (* 2) 1))) 1]
    "cells" -> parMap rseq (\p -> look one (sum [cells ! (p * k `rem` 1000) | k <- [1 .. 30]])) parts
    "windows" -> parMap rseq (\p -> sum [probe 50 (snd (windows ! (p * k `rem` 5000))) k | k <- [1 .. read stepsText `div` 50]]) parts
