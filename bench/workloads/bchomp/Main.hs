-- Sprague-Grundy values of Chomp on random Young diagrams, with a lazy memo trie over partitions.
-- usage: rows columns boards seed
{-# LANGUAGE DeriveFunctor #-}
module Main where

import Control.Parallel.Strategies
import qualified Data.IntSet as S
import Data.List (group, inits, sort, sortBy, tails)
import Data.Ord (Down (..), comparing)
import System.Environment (getArgs)

-- | Row lengths, longest first.
type Board = [Int]

data Nats a = Nats a (Nats a) (Nats a) deriving Functor
data Trie a = Trie a (Nats (Trie a))

nats :: Nats Int
nats = go 1 where go n = Nats n (go (2 * n)) (go (2 * n + 1))

at :: Nats a -> Int -> a
at t n = let Nats x _ _ = walk n in x
  where
    walk 1 = t
    walk k = case walk (k `quot` 2) of Nats _ l r -> if even k then l else r

tabulate :: (Board -> a) -> Trie a
tabulate f = Trie (f []) (fmap (\n -> tabulate (f . (n :))) nats)

index :: Trie a -> Board -> a
index (Trie x _) [] = x
index (Trie _ ts) (n : ns) = index (ts `at` n) ns

bites :: Board -> [Board]
bites b =
  [ above ++ takeWhile (> 0) (map (min c) rest)
  | (above, rest@(r : _)) <- reverse (zip (inits b) (tails b))
  , c <- [0 .. r - 1]
  , c > 0 || not (null above)
  ]

grundy :: Board -> Int
grundy = index table
  where
    table = tabulate (mex . map grundy . bites)
    mex xs = let s = S.fromList xs in until (`S.notMember` s) (+ 1) 0

chunks :: Int -> [a] -> [[a]]
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

main :: IO ()
main = do
  [rows, cols, count, seed] <- map read <$> getArgs
  let stream = map (`div` 256) (tail (iterate (\x -> x * 48271 `mod` 2147483647) (seed + 1)))
      boards = sortBy (comparing sum) [sortBy (comparing Down) (map (\x -> 1 + x `mod` cols) c) | c <- take count (chunks rows stream)]
      values = map grundy boards `using` parListChunk 8 rseq
      (most, commonest) = maximum [(length g, head g) | g <- group (sort values)]
  putStrLn ("losing " ++ show (length (filter (== 0) values)) ++ ", sum " ++ show (sum values) ++ ", max " ++ show (maximum values))
  putStrLn ("commonest " ++ show commonest ++ " x" ++ show most)
