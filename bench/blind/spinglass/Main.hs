{-# LANGUAGE BangPatterns #-}
-- Seeks ground states of three-dimensional Edwards-Anderson spin glasses with bonds of +1 and -1.
-- Each sample is annealed eight times from random spins, in a mutable unboxed array.
-- Arguments: the lattice's side, sweeps for each run, the number of samples.
module Main (main) where

import Control.Monad.ST (ST, runST)
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Word (Word64)
import System.Environment (getArgs)
import Text.Printf (printf)

-- The number of sites, and six neighbours and six bonds for each.
data Sample = Sample !Int !(UArray Int Int) !(UArray Int Int)

xorshift :: Word64 -> Word64
xorshift a = let b = a `xor` (a `shiftL` 13); c = b `xor` (b `shiftR` 7) in c `xor` (c `shiftL` 17)

stream :: Int -> [Word64]
stream seed = drop 8 (iterate xorshift (fromIntegral (2 * seed + 1) * 0x9E3779B97F4A7C15))

signs :: Int -> [Int]
signs seed = [if testBit r 40 then 1 else -1 | r <- stream seed]

sample :: Int -> Int -> Sample
sample side seed = Sample n (table [move i axis d | (i, axis, d) <- links]) (table (map bond links))
  where
    n = side * side * side
    table = listArray (0, 6 * n - 1)
    links = [(i, axis, d) | i <- [0 .. n - 1], axis <- [0 .. 2], d <- [1, -1]]
    forward = listArray (0, 3 * n - 1) (signs seed) :: UArray Int Int
    bond (i, axis, d) = forward ! (3 * (if d == 1 then i else move i axis d) + axis)
    move :: Int -> Int -> Int -> Int
    move i axis d = let stride = side ^ axis; x = i `div` stride `mod` side in i + ((x + d) `mod` side - x) * stride

localField :: Sample -> STUArray s Int Int -> Int -> ST s Int
localField (Sample _ neighbours bonds) spins i = go (6 * i) 0
  where
    go !j !total
      | j == 6 * i + 6 = return total
      | otherwise = do
          s <- readSpin spins (neighbours ! j)
          go (j + 1) (total + s * bonds ! j)

readSpin :: STUArray s Int Int -> Int -> ST s Int
readSpin = readArray

-- One Metropolis sweep, from an energy and a generator to the next ones.
sweep :: Sample -> STUArray s Int Int -> UArray Int Word64 -> Int -> Int -> Word64 -> ST s (Int, Word64)
sweep glass@(Sample n _ _) spins thresholds !i !energy !r
  | i == n = return (energy, r)
  | otherwise = do
      s <- readSpin spins i
      h <- localField glass spins i
      if s * h <= 0 || r `shiftR` 32 < thresholds ! (s * h)
        then writeArray spins i (-s) >> sweep glass spins thresholds (i + 1) (energy + 2 * s * h) (xorshift r)
        else sweep glass spins thresholds (i + 1) energy (xorshift r)

-- The lowest energy at the end of any sweep.
anneal :: Sample -> Int -> Int -> Int
anneal glass@(Sample n _ _) sweeps seed = runST $ do
  spins <- newListArray (0, n - 1) (signs seed)
  doubled <- sum <$> mapM (\i -> (*) <$> readSpin spins i <*> localField glass spins i) [0 .. n - 1]
  let cool !t !best !energy !r
        | t == sweeps = return best
        | otherwise = do
            let beta = 0.4 + 2.1 * fromIntegral t / fromIntegral sweeps :: Double
                thresholds = listArray (1, 6) [fromIntegral (floor (4294967296 * exp (-2 * beta * fromIntegral d)) :: Int) | d <- [1 .. 6 :: Int]]
            (energy', r') <- sweep glass spins thresholds 0 energy r
            cool (t + 1) (min best energy') energy' r'
  cool 0 maxBound (negate doubled `div` 2) (stream seed !! n)

-- The lowest energy of a sample, and how many of the runs reached it.
groundState :: Int -> Int -> Int -> (Int, Int)
groundState side sweeps k = (best, length (filter (== best) energies))
  where
    glass = sample side (16 * k)
    energies = parMap rseq (anneal glass sweeps) [16 * k + 1 .. 16 * k + 8]
    best = minimum energies

main :: IO ()
main = do
  [side, sweeps, samples] <- map read <$> getArgs
  let (energies, hits) = unzip (parMap rdeepseq (groundState side sweeps) [1 .. samples])
  printf "energy per spin: %.6f\n" (fromIntegral (sum energies) / fromIntegral (samples * side * side * side) :: Double)
  printf "lowest %d, highest %d\n" (minimum energies) (maximum energies)
  printf "runs that reached their sample's best: %d of %d\n" (sum hits) (8 * samples)
