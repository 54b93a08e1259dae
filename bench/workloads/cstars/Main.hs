-- Plate solving by geometric hashing: which part of the sky is this photograph of?
-- usage: FIELDS PHOTOS SEED
module Main (main) where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List
import qualified Data.Map.Strict as M
import System.Environment

data Star = Star !Double !Double
type Shape = (Int, Int)

unit :: Int -> Double
unit r = fromIntegral (r `mod` 1000003) / 1000003

starsFrom :: [Int] -> [Star]
starsFrom (a : b : rs) = Star (unit a) (unit b) : starsFrom rs
starsFrom _ = []

field :: Int -> Int -> [Star]
field seed f = take 6 (starsFrom (randoms (seed * 1000003 + f)))

-- The ratios of the sides survive turning and scaling.
shapes :: [Star] -> [Shape]
shapes ss = [shape a b c | a : r <- tails ss, b : r' <- tails r, c <- r']
  where
    dist (Star x y) (Star u v) = sqrt ((x - u) * (x - u) + (y - v) * (y - v))
    shape a b c = let [p, q, r] = sort [dist a b, dist b c, dist a c]
                  in (truncate (2500 * p / r), truncate (2500 * q / r))

photo :: Int -> Int -> Int -> (Int, [Star])
photo seed fields i = (f, zipWith turn noise (field seed f ++ take 6 (starsFrom rs)))
  where
    a : b : c : rs = randoms (negate (seed * 7919 + i) - 5)
    f = a `mod` fields
    noise = starsFrom (randoms c)
    k = 2 * unit b - 1
    s = sqrt (1 - k * k)
    turn (Star dx dy) (Star x y) = Star (3 * (k * x - s * y) + dx / 900) (3 * (s * x + k * y) + dy / 900)

solve :: M.Map Shape [Int] -> [Star] -> (Int, Int)
solve index stars = IM.foldlWithKey' best (-1, 0) votes
  where
    votes = IM.fromListWith (+) [ (f, 1) | (p, q) <- shapes stars, dp <- [-1, 0, 1], dq <- [-1, 0, 1]
                                         , f <- M.findWithDefault [] (p + dp, q + dq) index ]
    best (f, v) g w = if w > v then (g, w) else (f, v)

main :: IO ()
main = do
  [fields, photos, seed] <- map read <$> getArgs
  let index = force (M.fromListWith (++) [(s, [f]) | f <- [0 .. fields - 1], s <- shapes (field seed f)])
      attempt i = let (f, stars) = photo seed fields i
                      (g, v) = solve index stars
                  in (f == g, v)
  putStrLn ("shapes " ++ show (M.size index))
  let results = map attempt [1 .. photos] `using` parListChunk 40 rdeepseq
  putStrLn ("solved " ++ show (length (filter fst results)) ++ " votes " ++ show (sum (map snd results)))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
