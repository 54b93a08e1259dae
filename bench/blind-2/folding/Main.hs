-- Beam search for a low-energy fold of a protein in the HP model on the cubic lattice.
-- A round adds one residue to every fold of the pool. Main reads the rank of each child,
-- keeps the best, and deals them out again.
-- Arguments: the length of the chain, and the width of the beam.
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies (parMap, rdeepseq)
import Data.Array.Unboxed
import Data.Int (Int32)
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import System.Environment (getArgs)

-- | True for a hydrophobic residue.
type Chain = UArray Int Bool

-- | Three coordinates of eight bits.
type Site = Int32

data Fold = Fold {rank :: !Int, contacts :: !Int, salt :: !Int, sites :: !(UArray Int Site)}

instance NFData Fold where
  rnf f = f `seq` ()

chainOf :: Int -> Chain
chainOf n = listArray (0, n + 1) (map (== 'H') (take n (cycle motif)) ++ [False, False])
  where
    motif = "HPHHPPHHHPHPPHHPHHHPPHPHHPPPHHHPHPHHPPHHPHHHPPHH"

around :: Site -> [Site]
around s = [s + 1, s - 1, s + 256, s - 256, s + 65536, s - 65536]

occupant :: UArray Int Site -> Site -> Maybe Int
occupant path s = go (snd (bounds path))
  where
    go i
      | i < 0 = Nothing
      | path ! i == s = Just i
      | otherwise = go (i - 1)

exits :: UArray Int Site -> [Site]
exits path = [s | s <- around (path ! snd (bounds path)), occupant path s == Nothing]

-- | The contacts that the next residue would make at a site.
gain :: Chain -> UArray Int Site -> Site -> Int
gain chain path s
  | chain ! (end + 1) = length [() | Just i <- map (occupant path) (around s), i < end, chain ! i]
  | otherwise = 0
  where
    end = snd (bounds path)

-- | A child is ranked by its contacts and by what its next step promises. A hash breaks ties.
children :: Chain -> Fold -> [Fold]
children chain f =
  [ Fold ((4 * c + 2 * maximum (0 : ahead) + sum ahead) * 64 + (h `div` 4096) `mod` 64) c h path
  | s <- exits (sites f)
  , let path = listArray (0, snd (bounds (sites f)) + 1) (elems (sites f) ++ [s])
        c = contacts f + gain chain (sites f) s
        ahead = map (gain chain path) (exits path)
        h = (salt f * 48271 + fromIntegral s * 69621) `mod` 2147483647
  ]

-- | The folds of highest rank, in their order: at most `width` of them.
select :: Int -> [Fold] -> [Fold]
select width pool = case dropWhile ((< width) . snd) (zip (map fst ranks) totals) of
  [] -> pool
  (cut, _) : _ -> take width (filter ((> cut) . rank) pool ++ filter ((== cut) . rank) pool)
  where
    ranks = IntMap.toDescList (IntMap.fromListWith (+) [(rank f, 1) | f <- pool])
    totals = scanl1 (+) (map snd ranks)

deal :: Int -> [a] -> [[a]]
deal _ [] = []
deal n xs = let (hand, rest) = splitAt n xs in hand : deal n rest

advance :: Chain -> Int -> [Fold] -> [Fold]
advance chain width = select width . concat . parMap rdeepseq (concatMap (children chain)) . deal 400

directions :: Fold -> String
directions f = [d | (a, b) <- zip path (tail path), (d, s) <- zip "RLFBUD" (around a), s == b]
  where
    path = elems (sites f)

main :: IO ()
main = do
  [n, width] <- map read <$> getArgs
  let origin = 0x808080
      start = Fold 0 0 1 (listArray (0, 1) [origin, origin + 1])
      pool = foldl' (\p _ -> advance (chainOf n) width p) [start] [3 .. n]
      most = maximum (map contacts pool)
      best = filter ((== most) . contacts) pool
  putStrLn ("contacts " ++ show most ++ " in " ++ show (length best) ++ " folds")
  putStrLn (directions (head best))
  putStrLn ("checksum " ++ show (sum (map salt pool)))
