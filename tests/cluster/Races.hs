-- Sparks that race for the same thunks. The seed chooses the way of sharing, the sizes and the graph.
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl')
import qualified Data.Map as Map
import System.Environment (getArgs)

mix :: Int -> Int -> Int
mix a b = let x = (a * 1000003 + b) * 0x2545F4914F6CDD1D in (x `xor` (x `shiftR` 29)) .&. 0xFFFFFFFFFF

-- Some work that allocates, and is now and then a hundred times longer.
churn :: Int -> Int
churn x = foldl' mix x (reverse [1 .. if x `mod` 64 == 0 then 400 else x `mod` 8])

-- Each of `count` readers is a spark.
readers :: Int -> (Int -> Int) -> Int
readers count reader = foldl' mix 0 (parMap rseq reader [1 .. count])

-- Cells that read earlier ones. `odd'` may replace one of them.
table :: Int -> Int -> (Array Int Int -> Int -> Maybe Int) -> Array Int Int
table seed size odd' = cells
  where
    cells = listArray (0, size) (map cell [0 .. size])
    cell 0 = seed
    cell i = maybe (churn (cells ! (mix seed i `mod` i)) `mix` (cells ! max 0 (i - 1 - seed `mod` 3))) id (odd' cells i)

probe :: Int -> Array Int Int -> Int
probe seed cells = readers 64 (\r -> cells ! (mix seed r `mod` (snd (bounds cells) + 1)))

data Trie = Trie Int Trie Trie

memo :: Int -> Int -> Int
memo seed = look
  where
    look n = let Trie v _ _ = find n in v
    find 1 = trie
    find n = let Trie _ l r = find (n `div` 2) in if even n then l else r
    trie = grow 1
    grow n = Trie (if n < 3 then seed else churn (look (n - 1 - n `mod` 2) `mix` look (n `div` 2))) (grow (2 * n)) (grow (2 * n + 1))

-- Lazy pairs, whose halves are selector thunks.
deal :: [Int] -> ([Int], [Int])
deal [] = ([], [])
deal (x : xs) = let (as, bs) = deal xs in (churn x : bs, as)

primes :: [Int]
primes = 2 : filter (\n -> all (\p -> n `mod` p /= 0) (takeWhile (\p -> p * p <= n) primes)) [3, 5 ..]

-- A chain of thunks that each only give the next one's value.
relay :: Int -> Int -> Array Int Int
relay seed size = links
  where links = listArray (0, size) [if i == size || churn (mix seed i) `mod` 500 == 0 then i else links ! (i + 1) | i <- [0 ..]]

tree :: Array Int Int -> Int -> Int -> Int
tree cells 0 x = cells ! (x `mod` snd (bounds cells))
tree cells depth x = left `par` (right `pseq` if right `mod` 5 == 0 then right else mix left right)
  where
    left = tree cells (depth - 1) (mix x 1)
    right = tree cells (depth - 1) (mix x 2)

race :: Int -> Int
race seed = case seed `mod` 12 of
  0 -> probe seed plain
  1 -> let xs = iterate churn seed in readers 40 (\r -> foldl' mix r (take size xs))
  2 -> let look = memo seed in readers 64 (\r -> look (1 + mix seed r `mod` size))
  3 -> let (as, bs) = deal [seed .. seed + size] in readers 32 (\r -> foldl' mix r (if even r then as else bs))
  4 -> readers 48 (\r -> primes !! (mix seed r `mod` size))
  5 -> probe seed (relay seed size)
  6 -> tree plain 10 seed
  7 -> probe seed (table seed size (\_ i -> if i == bad then Just (error ("cell " ++ show i)) else Nothing))
  8 -> probe seed (table seed size (\cells i -> if i == bad then Just (cells ! min size (i + 40)) else Nothing))
  9 -> let m = Map.fromList [(i, if i < 2 then i else churn (m Map.! (i `div` 2) + m Map.! (i - 2))) | i <- [0 .. size]]
        in readers 64 (\r -> m Map.! (mix seed r `mod` size))
  10 -> let squares = iterate (\x -> x * x + 1) (toInteger seed + 2)
         in readers 17 (\r -> fromInteger (squares !! r `mod` 1000000007))
  _ -> let xs = map churn [seed .. seed + 4 * size] in readers 16 (\r -> foldr mix r xs)
  where
    size = 50 + mix seed 0 `mod` 3000
    bad = 1 + mix seed 1 `mod` size
    plain = table seed size (\_ _ -> Nothing)

main :: IO ()
main = do
  [seed] <- map read <$> getArgs
  print (race seed)
