-- Kronecker coefficients of the symmetric group, from characters by the Murnaghan-Nakayama rule,
-- memoised in a lazy trie over (cycle type, shape).
-- usage: N TRIPLES SEED
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import System.Environment

-- A trie over partitions: parts do not grow.
data Memo a = Memo a (Array Int (Memo a))

tabulate :: Int -> ([Int] -> a) -> Memo a
tabulate top f = Memo (f []) (listArray (1, top) [tabulate p (f . (p :)) | p <- [1 .. top]])

at :: Memo a -> [Int] -> a
at (Memo x _) [] = x
at (Memo _ kids) (p : ps) = at (kids ! p) ps

partitions :: Int -> [[Int]]
partitions n = go n n
  where go 0 _ = [[]]
        go m top = [p : ps | p <- [1 .. min m top], ps <- go (m - p) p]

rimHooks :: Int -> [Int] -> [(Integer, [Int])]
rimHooks k shape =
  [ (if even (length jumped) then 1 else -1, back (above ++ jumped ++ (b - k) : below))
  | (above, b : rest) <- zip (inits beta) (tails beta), b >= k
  , let (jumped, below) = span (> b - k) rest, take 1 below /= [b - k] ]
  where
    stairs = [length shape - 1, length shape - 2 .. 0]
    beta = zipWith (+) shape stairs
    back bs = takeWhile (> 0) (zipWith (-) bs stairs)

characters :: Int -> Memo (Memo Integer)
characters n = table
  where
    table = tabulate n column
    column [] = tabulate 0 (const 1)
    column mu@(k : ks) = let smaller = at table ks
                         in tabulate (sum mu) (\shape -> foldl' (+) 0 [s * at smaller l | (s, l) <- rimHooks k shape])

factorial :: Int -> Integer
factorial n = product [1 .. toInteger n]

main :: IO ()
main = do
  [n, triples, seed] <- map read <$> getArgs
  let table = characters n
      shapes = partitions n
      count = length shapes
      numbered = listArray (0, count - 1) shapes
      classes = [(factorial n `div` product [toInteger (head g) ^ length g * factorial (length g) | g <- group mu], at table mu) | mu <- shapes]
      kronecker ls = foldl' (+) 0 [size * product (map (at col) ls) | (size, col) <- classes] `div` factorial n
      chosen = [[numbered ! (r `mod` count) | r <- take 3 (randoms (seed * 65537 + t))] | t <- [1 .. triples]]
      gs = parMap rseq kronecker chosen
  putStrLn ("classes " ++ show count)
  putStrLn ("zero " ++ show (length (filter (== 0) gs)) ++ " sum " ++ show (sum gs))
  print (maximum (zip gs chosen))

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
