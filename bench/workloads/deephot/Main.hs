{-# LANGUAGE BangPatterns #-}
-- An endless trie of cheap values, one of which, deep down, is expensive and needed by every spark.
-- Arguments: SPARKS READS WORK.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment (getArgs)

data Trie = Trie Int Trie Trie

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

burn :: Int -> Int -> Int
burn 0 !x = x
burn n !x = burn (n - 1) (mix x n)

recall :: Trie -> Int -> Int
recall table n = walk table (finiteBitSize n - countLeadingZeros n - 2)
  where
    walk (Trie value left right) i
      | i < 0 = value
      | otherwise = walk (if testBit n i then right else left) (i - 1)

main :: IO ()
main = do
  [sparks, count, work] <- map read <$> getArgs
  let hot = 987654321987
      grow n = Trie (burn (if n == hot then work else 20) n) (grow (2 * n)) (grow (2 * n + 1))
      table = grow 1
      ask q = foldl' (\a key -> mix a (recall table key)) (burn (work `div` 100) q) ([1 + mix q i .&. 0xffff | i <- [1 .. count]] ++ [hot])
  print (foldl' mix 1 (parMap rseq ask [1 .. sparks]))
