-- Motifs in bird song by pair merging: each round counts adjacent pairs in every recording,
-- gives the commonest pairs new names, and rewrites the recordings.
-- usage: RECORDINGS LENGTH ROUNDS SEED
{-# LANGUAGE BangPatterns #-}
module Main (main) where

import Control.Monad
import Control.Monad.State.Strict
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List
import Data.Ord
import System.Environment

song :: Int -> Int -> Int -> [Int]
song seed len i = take len (concatMap phrase (randoms (seed * 8191 + i)))
  where phrase r = let p = min (r `mod` 48) (r `div` 48 `mod` 48)
                   in take (3 + p `mod` 9) [n `mod` 16 | n <- randoms (seed + p)]

pair :: Int -> Int -> Int
pair a b = a * 65536 + b

census :: [Int] -> IM.IntMap Int
census s = IM.fromListWith (+) [(pair a b, 1) | (a, b) <- zip s (drop 1 s)]

rewrite :: Int -> Int -> [Int] -> [Int]
rewrite p name = go
  where go (a : b : r) | pair a b == p = name : go r
        go (a : r) = a : go r
        go [] = []

merged :: [IM.IntMap Int] -> IM.IntMap Int
merged [] = IM.empty
merged [m] = m
merged ms = runEval $ do
  let (l, r) = splitAt (length ms `div` 2) ms
  a <- rpar (merged l)
  b <- rseq (merged r)
  return (IM.unionWith (+) a b)

oneRound :: Int -> State [[Int]] (Int, Int)
oneRound name = do
  songs <- get
  let (!p, !n) = maximumBy (comparing snd) (IM.toList (merged (parMap rseq census songs)))
  put $! parMap rdeepseq (rewrite p name) songs
  return (p, n)

main :: IO ()
main = do
  [count, len, rounds, seed] <- map read <$> getArgs
  let songs = parMap rdeepseq (song seed len) [1 .. count]
      (merges, final) = runState (forM [16 .. 15 + rounds] oneRound) songs
  putStrLn ("last merge " ++ show (fst (last merges) `divMod` 65536, snd (last merges)))
  putStrLn ("digest " ++ show (foldl' (\h (p, n) -> mix (h + p + n)) 0 merges))
  putStrLn ("notes left " ++ show (sum (map length final)))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
