-- Optimal solutions of scrambled TopSpin rings: IDA* with a pattern database.
-- usage: ring tracked scramble instances seed
module Main (main) where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List (foldl', unfoldr)
import Data.Word
import System.Environment
import Text.Printf

-- | The position of each token, four bits a token.
type Ring = Int

turn :: Int -> Int -> Int -> Ring -> Ring
turn n tokens m r = foldl' put 0 [0 .. tokens - 1]
  where
    put acc t =
      let p = (r `shiftR` (4 * t)) .&. 15
          o = (p - m) `mod` n
          q = if o < 4 then (m + 3 - o) `mod` n else p
       in acc .|. (q `shiftL` (4 * t))

solved :: Int -> Ring
solved k = sum [t `shiftL` (4 * t) | t <- [0 .. k - 1]]

database :: Int -> Int -> IM.IntMap Int
database n k = go 1 [solved k] (IM.singleton (solved k) 0)
  where
    go _ [] seen = seen
    go d front seen = uncurry (go (d + 1)) (foldl' visit ([], seen) [turn n k m r | r <- front, m <- [0 .. n - 1]])
      where
        visit (new, s) r
          | r `IM.member` s = (new, s)
          | otherwise = let s' = IM.insert r d s in s' `seq` (r : new, s')

-- | The ring is symmetric, so one table serves every run of k tokens.
heuristic :: Int -> Int -> IM.IntMap Int -> Ring -> Int
heuristic n k db r = maximum [db IM.! window s | s <- [0, 3 .. n - 1]]
  where
    window s = sum [((at ((s + t) `mod` n) - s) `mod` n) `shiftL` (4 * t) | t <- [0 .. k - 1]]
    at t = (r `shiftR` (4 * t)) .&. 15

data Tally = Tally {solutions :: !Int, nodes :: !Int}

instance Semigroup Tally where Tally a b <> Tally c d = Tally (a + c) (b + d)
instance Monoid Tally where mempty = Tally 0 0

ida :: Int -> (Ring -> Int) -> Ring -> (Int, Tally)
ida n h start = head [(b, t) | b <- [h start ..], let t = dfs b 0 (-1) start, solutions t > 0]
  where
    dfs bound g prev r
      | g + h r > bound = Tally 0 1
      | r == solved n = Tally 1 1
      | g < 2 = mconcat (Tally 0 1 : kids `using` parList rseq)
      | otherwise = foldl' (<>) (Tally 0 1) kids
      where
        kids = [dfs bound (g + 1) m (turn n n m r) | m <- [0 .. n - 1], m /= prev, prev < 0 || m > prev || overlap m prev]
    overlap a b = min ((a - b) `mod` n) ((b - a) `mod` n) < 4

randoms :: Int -> [Int]
randoms = unfoldr next . fromIntegral
  where
    next :: Word64 -> Maybe (Int, Word64)
    next s = let s' = s * 6364136223846793005 + 1442695040888963407 in Just (fromIntegral (s' `shiftR` 33), s')

main :: IO ()
main = do
  [n, k, len, count, seed] <- map read <$> getArgs
  let db = database n k
      scramble i = foldl' (\r x -> turn n n (x `mod` n) r) (solved n) (take len (randoms (seed * 7919 + i)))
      results = db `deepseq` parMap (evalTuple2 rseq rseq) (ida n (heuristic n k db) . scramble) [1 .. count]
      total = foldMap snd results
  printf "patterns %d, moves %d, solutions %d, nodes %d\n" (IM.size db) (sum (map fst results)) (solutions total) (nodes total)
