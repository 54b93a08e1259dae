-- Kinship in a herd book, estimated by following two genes up the pedigree until they meet.
-- usage: GENERATIONS HERD PAIRS WALKS SEED
{-# LANGUAGE BangPatterns #-}
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import System.Environment

data Animal = Founder { tag :: !Int } | Born { tag :: !Int, sire :: !Animal, dam :: !Animal }

breed :: Int -> Int -> Array Int Animal -> Int -> Array Int Animal
breed seed herd old g = foldl' (flip seq) () young `seq` listArray (0, herd - 1) young
  where
    young = zipWith calf [0 .. herd - 1] (randoms (seed * 4099 + g))
    calf i r = Born (g * herd + i) (near i (r `mod` 301 - 150)) (near i (r `div` 301 `mod` 41 - 20))
    near i d = old ! ((i + d) `mod` herd)

-- How many generations back the two genes are one, or 0.
meet :: Int -> Animal -> Animal -> Int
meet = go 1
  where
    go !n !r (Born _ s d) (Born _ s' d')
      | tag a == tag b && testBit r' 22 = n
      | otherwise = go (n + 1) r' a b
      where r' = mix (r + n)
            a = if testBit r' 20 then s else d
            b = if testBit r' 21 then s' else d'
    go _ _ _ _ = 0

kinship :: Int -> Int -> Animal -> Animal -> (Int, Int)
kinship walks seed a b = foldl' step (0, 0) (take walks (randoms seed))
  where step (!hits, !depth) r = case meet r a b of
          0 -> (hits, depth)
          n -> (hits + 1, depth + n)

main :: IO ()
main = do
  [gens, herd, pairs, walks, seed] <- map read <$> getArgs
  let living = foldl' (breed seed herd) (listArray (0, herd - 1) (map Founder [0 ..])) [1 .. gens]
      couples = [(i, (i + 1 + r `div` herd `mod` 500) `mod` herd) | r <- take pairs (randoms (seed + 77)), let i = r `mod` herd]
      scores = parMap rdeepseq (\(i, j) -> kinship walks (seed + i * herd + j) (living ! i) (living ! j)) couples
  putStrLn ("youngest " ++ show (tag (living ! (herd - 1))))
  putStrLn ("closest " ++ show (maximum (zip (map fst scores) couples)))
  putStrLn ("safest " ++ show (minimum (zip (map fst scores) couples)))
  putStrLn ("depth " ++ show (sum (map snd scores)))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
