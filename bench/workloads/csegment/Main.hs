-- Inscriptions have no spaces. Find the likeliest words under a bigram model of a Zipfian language.
-- usage: WORDS CORPUS INSCRIPTIONS SEED
{-# LANGUAGE BangPatterns #-}
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List
import qualified Data.Map.Strict as M
import System.Environment

data Trie = Trie !(Maybe Int) !(M.Map Char Trie)

add :: Trie -> (String, Int) -> Trie
add (Trie w m) ([], i) = Trie (maybe (Just i) Just w) m
add (Trie w m) (c : cs, i) = Trie w (M.insert c (add (M.findWithDefault (Trie Nothing M.empty) c m) (cs, i)) m)

prefixes :: Trie -> String -> [(Int, Int)]
prefixes = go 0
  where go !n (Trie w m) s = [(n, i) | Just i <- [w]] ++ case s of
          c : cs | Just t <- M.lookup c m -> go (n + 1) t cs
          _ -> []

log2 :: Int -> Int
log2 n = 63 - countLeadingZeros n

spell :: Int -> Int -> String
spell seed w = take (2 + log2 w `div` 3 + w `mod` 2) [toEnum (97 + r `mod` 14) | r <- randoms (seed * 31 + w)]

-- Each octave of ranks is equally likely.
speech :: Int -> Int -> [Int]
speech n seed = [let o = bit (r `mod` log2 n) in o + (r `shiftR` 12) `mod` o | r <- randoms seed]

viterbi :: Trie -> IM.IntMap (IM.IntMap Int) -> String -> (Int, [Int])
viterbi lexicon bigrams text = finish (foldl' step (IM.singleton 0 (IM.singleton 1 (0, []))) (zip [0 ..] (init (tails text))))
  where
    cost v w = case IM.lookup v bigrams >>= IM.lookup w of
      Just c -> max 1 (log2 w + 6 - log2 c `div` 2)
      Nothing -> log2 w + 10
    step chart (i, rest) = case IM.lookup i chart of
      Nothing -> chart
      Just ends -> foldl' (extend i ends) (IM.delete i chart) (prefixes lexicon rest)
    extend i ends chart (n, w) =
      let (!c, ws) = minimum [(c0 + cost v w, p) | (v, (c0, p)) <- IM.toList ends]
      in IM.insertWith (IM.unionWith min) (i + n) (IM.singleton w (c, w : ws)) chart
    finish chart = fmap reverse (minimum (IM.elems (chart IM.! length text)))

main :: IO ()
main = do
  [n, corpus, count, seed] <- map read <$> getArgs
  let !lexicon = foldl' add (Trie Nothing M.empty) [(spell seed w, w) | w <- [1 .. n]]
      said = take corpus (speech n seed)
      !bigrams = IM.fromListWith (IM.unionWith (+)) [(v, IM.singleton w 1) | (v, w) <- zip said (tail said)]
      decode i = let truth = take 120 (speech n (seed + 1000 * i))
                     (c, ws) = viterbi lexicon bigrams (concatMap (spell seed) truth)
                 in (c, length (truth \\ ws))
      results = withStrategy (parBuffer 256 rdeepseq) (map (total . map decode) batches)
      batches = [[i .. min count (i + 49)] | i <- [1, 51 .. count]]
      total = foldl' (\(!a, !b) (c, d) -> (a + c, b + d)) (0, 0)
  putStrLn ("bigrams " ++ show (sum (map IM.size (IM.elems bigrams))))
  putStrLn ("cost and words missed " ++ show (total results))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
