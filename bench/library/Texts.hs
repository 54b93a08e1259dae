{-# LANGUAGE BangPatterns, OverloadedStrings #-}

module Texts (cases) where

import Data.Char (isAlpha)
import qualified Data.HashMap.Strict as HashMap
import Data.List (sort)
import qualified Data.Text as T
import Data.Text.Read
import Noise

cases :: [(String, Int -> Int)]
cases =
  [ ("textWords", counting), ("textFields", fields), ("textSearch", searching), ("textSort", sorting)
  , ("textBuild", building), ("textScan", scanning)
  ]

document :: T.Text
{-# NOINLINE document #-}
document = T.unlines [T.unwords [word (noise 3000 (9 * i + k)) | k <- [1 .. 9]] | i <- [1 .. 3000]]
  where
    word n = T.pack [toEnum (97 + noise 26 (n + k)) | k <- [0 .. noise 9 n]]

-- | So many texts, no two alike.
documents :: Int -> [T.Text]
documents n = take n (T.tails document)

counting, fields, searching, sorting, building, scanning :: Int -> Int
counting n = HashMap.size (HashMap.fromListWith (+) [(w, 1 :: Int) | d <- documents n, w <- T.words (T.toUpper d)])
fields n =
  sum [x | d <- take (2 * n) (T.tails table), row <- T.lines d, Right (x, _) <- map decimal (T.splitOn "," row)]
  where
    table = T.unlines [T.intercalate "," [T.pack (show (noise 99999 (9 * i + k))) | k <- [1 .. 9]] | i <- [1 .. 3000]]
searching n = sum [T.count "abc" d + T.length (T.replace "e " "!" d) | d <- documents (4 * n)]
sorting n = sum [T.length (sort (T.words d) !! 20000) | d <- documents (n `quot` 3)]
building n =
  sum [T.length (T.justifyRight 12 '.' (T.pack (show i) <> ":" <> T.take (noise 9 i) document)) | i <- [1 .. 30000 * n]]
scanning n = sum [go 0 (T.reverse (T.filter isAlpha d)) | d <- documents (2 * n)]
  where
    go !total text = maybe total (\(c, rest) -> go (total + fromEnum c) rest) (T.uncons text)
