-- The relation stage of factoring with one large prime: sparks return every nearly smooth x^2 - N of
-- their stretch with its factors, and one consumer pairs up those that share a large prime.
-- usage: BOUND BLOCKS WIDTH SEED
{-# LANGUAGE BangPatterns #-}
module Main (main) where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import qualified Data.IntSet as IS
import Data.List
import System.Environment

data Relation = Relation { root :: !Int, large :: !Int, factors :: [(Int, Int)] }
instance NFData Relation where rnf = rnf . factors

primes :: [Int]
primes = 2 : [n | n <- [3, 5 ..], all (\p -> n `rem` p /= 0) (takeWhile (\p -> p * p <= n) primes)]

relation :: [Int] -> Int -> Int -> Int -> [Relation]
relation base limit n x = go base (x * x - n) []
  where
    go [] !r fs = [Relation x r fs | r < limit]
    go (p : ps) r fs | r `rem` p == 0 = strip p ps (r `quot` p) 1 fs
                     | otherwise = go ps r fs
    strip p ps !r !e fs | r `rem` p == 0 = strip p ps (r `quot` p) (e + 1) fs
                        | otherwise = go ps r ((p, e) : fs)

data Ledger = Ledger !Int !Int !Int !(IM.IntMap Relation)

enter :: Ledger -> Relation -> Ledger
enter (Ledger full paired h waiting) r
  | large r == 1 = Ledger (full + 1) paired (note (odds r)) waiting
  | Just s <- IM.lookup (large r) waiting =
      Ledger full (paired + 1) (note ((odds r IS.\\ odds s) `IS.union` (odds s IS.\\ odds r))) waiting
  | otherwise = Ledger full paired h (IM.insert (large r) r waiting)
  where
    odds q = IS.fromList [p | (p, e) <- factors q, odd e]
    note v = mix (h + root r + IS.foldl' (+) 0 v)

main :: IO ()
main = do
  [bound, blocks, width, seed] <- map read <$> getArgs
  let n = (10 ^ (11 :: Int) + head (randoms seed) `mod` 10 ^ (11 :: Int)) .|. 1
      from = head [x | x <- [1 ..], x * x > n]
      base = force [p | p <- takeWhile (< bound) primes, any (\x -> (x * x - n) `mod` p == 0) [0 .. p `div` 2]]
      block b = concatMap (relation base (bound * 400) n) [from + b * width .. from + (b + 1) * width - 1]
      found = base `deepseq` withStrategy (parBuffer 128 rdeepseq) (map block [0 .. blocks - 1])
      Ledger full paired h waiting = foldl' enter (Ledger 0 0 0 IM.empty) (concat found)
  putStrLn ("base " ++ show (length base) ++ " full " ++ show full ++ " paired " ++ show paired)
  putStrLn ("waiting " ++ show (IM.size waiting) ++ " digest " ++ show h)

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
