-- Long sparks whose closures are nearly equal, and whose results differ. Arguments: SEED ROUNDS WORK.
--
-- If two of these were confused, or a restored result came back changed, the output after a lost root would differ.
module Main (main) where

import Control.Parallel (pseq)
import Control.Parallel.Strategies (parMap, rdeepseq, rseq)
import Data.Array (assocs, listArray)
import Data.Bits (shiftR, xor)
import Data.Char (ord)
import Data.List (foldl')
import System.Environment (getArgs)

data Tree = Red | Black | Fork Tree Tree | Knot Tree Tree | Weight !Double | Count !Int

instance Show Tree where
  show tree = case tree of
    Red -> "r"
    Black -> "b"
    Fork a b -> 'f' : show a ++ show b
    Knot a b -> 'k' : show a ++ show b
    Weight d -> 'w' : show d
    Count n -> 'c' : show n

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)

-- | Depends on the first 30,000 characters.
slowHash :: Int -> String -> Int
slowHash work text = foldl' mix (foldl' mix 0 (map ord (take 30000 text))) [1 .. work]

-- | One spark for each input. They all have the same code, and no other free variable tells them apart.
{-# NOINLINE twins #-}
twins :: Int -> (a -> String) -> [a] -> [Int]
twins work describe = parMap rseq (slowHash work . describe)

evaluated :: Show a => [a] -> [a]
evaluated inputs = length (show inputs) `pseq` inputs

{-# NOINLINE affine #-}
affine :: Int -> Int -> Int -> Int
affine a b x = a * x + b

nearlyEqual :: Int -> Int -> [Int]
nearlyEqual work n = concat
  [ twins work show (evaluated [0, -0, 5.0e-324, 1, 1 + 2.3e-16 :: Double])
  , twins work show (evaluated [sign * (2 ^ 640 + 2 ^ bit + toInteger n) | sign <- [1, -1], bit <- [64, 320 :: Int]])
  , twins work show (evaluated [[n .. n + 999] ++ [k] ++ [1 .. 999] | k <- [0, 1, 2 ^ 56, 2 ^ 62]])
  , twins work show (evaluated [[[n], [2, 3]], [[n, 2], [3]], [[n, 2, 3], []], [[], [n, 2, 3]]])
  , twins work show (evaluated trees)
  , twins work (show . assocs) (evaluated [listArray (low, low + 2) [n, 2, 3] | low <- [0, 1 :: Int]])
  , twins work show [[mix n k .. mix n k + 9] | k <- [1 .. 3]]
  , twins work show [cycle [n, 2], n : cycle [2], cycle [n, 2, 2], replicate 5000 2 ++ [n ..], replicate 5001 2 ++ [n ..]]
  , twins work (\f -> show (f 5)) [affine n 2, affine 2 n, (+ n), (* n), subtract n]
  , twins work (show . fst) [(k + n, error "nothing demands this" :: Int) | k <- [1, 2]]
  ]
  where
    trees = [Fork a b, Fork b a, Knot a b, Fork a a, Fork b b, Count 0, Weight 0]
      where
        a = Fork Red (Count n)
        b = Fork Black (Count n)

-- | Results of each representation, the last two of them unfinished.
results :: Int -> Int -> [String]
results work n =
  map show (parMap rdeepseq (\k -> (fromIntegral (slow k) / 3 :: Double, toInteger (slow k) ^ 5)) [1, 2])
    ++ parMap rdeepseq (\k -> '\955' : show (slow k)) [3, 4]
    ++ map (show . take 5) (parMap rseq (\k -> let h = slow k in h `pseq` cycle [h, k]) [5, 6])
    ++ map (\f -> show (f 1)) (parMap rseq (\k -> let h = slow k in h `pseq` affine h k) [7, 8])
  where
    slow k = slowHash work (show (n, k :: Int))

main :: IO ()
main = do
  [seed, rounds, work] <- map read <$> getArgs
  let line n = unwords (map show (nearlyEqual work n) ++ results work n)
  mapM_ (putStrLn . line . (+ seed)) [1 .. rounds]
