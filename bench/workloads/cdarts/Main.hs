-- Where to aim in a two-player game of darts, one dart a turn, for players who miss.
-- A lazy array holds the chance to win from every pair of scores; each handicap is a spark.
-- usage: START STEP SEED
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import qualified Data.Map.Strict as M
import System.Environment

one :: Int
one = 2 ^ (30 :: Int)

board :: Array Int Int
board = listArray (0, 19) [20, 1, 18, 4, 13, 6, 10, 15, 2, 17, 3, 19, 7, 16, 8, 11, 14, 9, 12, 5]

-- For each target, the points scored and how often in 256 throws.
aims :: Int -> [[(Int, Int)]]
aims seed = [ M.toList (M.fromListWith (+) [(land s ring r, 1) | r <- take 256 (randoms (seed + 20 * ring + s))])
            | s <- [0 .. 19], ring <- [1 .. 6] ]
  where
    wobble r = popCount (r .&. 63) - 3
    land s ring r = board ! ((s + wobble r) `mod` 20) * times (ring + wobble (r `shiftR` 8))
    times k = case k of { 3 -> 3; 6 -> 2; _ -> 1 }

chances :: Int -> Int -> Array (Bool, Int, Int) Int
chances start seed = table
  where
    limits = ((False, 1, 1), (True, start, start))
    table = listArray limits (map value (range limits))
    home = aims seed
    away = aims (seed + 1000)
    value (who, mine, theirs) = foldl' max 0 [foldl' (+) 0 [n * after p | (p, n) <- aim] `div` 256 | aim <- if who then home else away]
      where after p | p == mine = one
                    | p > mine = 0                -- a bust loses the leg
                    | otherwise = one - table ! (not who, theirs, mine - p)

main :: IO ()
main = do
  [start, step, seed] <- map read <$> getArgs
  let table = chances start seed
      scores = [step, 2 * step .. start]
      games = sortOn (uncurry (+)) [(a, b) | a <- scores, b <- scores]
      odds = parMap rseq (\(a, b) -> table ! (True, a, b)) games
      fair = [g | (g, p) <- zip games odds, abs (2 * p - one) < one `div` 10]
  putStrLn ("fair handicaps " ++ show (length fair) ++ " last " ++ show (take 1 (reverse fair)))
  putStrLn ("sum " ++ show (sum odds) ++ " level game " ++ show (last odds))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
