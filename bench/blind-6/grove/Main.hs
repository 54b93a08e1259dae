-- Grows one large, lopsided rose tree in parallel, keeps it, and answers rounds of queries on it.
-- A query walks down to a small subtree and searches all of that for the label nearest to a key. One query in five goes
-- anywhere. The others crowd round eight places, of which the busiest four stay and the rest move in every round.
--
-- Arguments: thousands of nodes, rounds, queries in a round.
module Main (main) where

import Control.Monad (foldM)
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl', sort)
import System.Environment (getArgs)
import Text.Printf (printf)

data Tree = Node
  { label :: !Int
  , size :: !Int
  , digest :: Int -- ^ of the whole subtree, so to evaluate it is to build the subtree
  , children :: [Tree]
  }

combine :: Int -> Int -> Int
combine a b = (a * 1000003 + b) .&. (bit 60 - 1)

-- | A tree of exactly so many nodes.
grow :: Int -> Int -> Tree
grow seed n = Node seed n (foldl' combine seed (map digest subtrees)) subtrees
  where
    cuts = sort [noise seed (-k) `mod` n | k <- [1 .. 1 + seed `mod` 7]]
    shares = filter (> 0) (zipWith (-) (cuts ++ [n - 1]) (0 : cuts))
    sprout (k, share) = grow (noise seed k) share
    subtrees
      | n == 1 = []
      | n > 100000 = parMap built sprout (zip [1 ..] shares)
      | otherwise = map sprout (zip [1 ..] shares)
    built tree = tree <$ rseq (digest tree)

-- | The first subtree of at most 1,000 nodes on the way to a position in preorder, or on from there by eldest children.
locate :: Int -> Tree -> Tree
locate position tree
  | size tree <= 1000 = tree
  | otherwise = among (position - 1) (children tree)
  where
    among p (t : ts)
      | p < size t = locate p t
      | otherwise = among (p - size t) ts
    among _ [] = tree

nearest :: Int -> Tree -> Int
nearest key = go maxBound
  where go best tree = foldl' go (min best (label tree `xor` key)) (children tree)

-- | Where a query goes. Its distance from a busy place is spread evenly over the orders of magnitude.
destination :: Int -> Int -> Int -> Int
destination n turn r
  | noise r 0 `mod` 5 == 0 = noise r 1 `mod` n
  | otherwise = (centre + noise r 2 `mod` reach) `mod` n
  where
    place = min 7 (countTrailingZeros (noise r 3))
    centre = noise (if place < 4 then 0 else turn) place
    reach = 1 + n `shiftR` (4 + noise r 4 `mod` 10)

batch :: Int
batch = 1000

answers :: Tree -> Int -> Int -> Int
answers tree queries turn = foldl' combine 0 (parMap rseq answerFrom [0, batch .. queries - 1])
  where
    answerFrom from = foldl' combine 0 [answer (noise (-turn) q) | q <- [from .. min queries (from + batch) - 1]]
    answer r = nearest (noise r 5) (locate (destination (size tree) turn r) tree)

main :: IO ()
main = do
  [thousands, rounds, queries] <- map read <$> getArgs
  let tree = grow 2026 (1000 * thousands)
      serve :: Int -> Int -> IO Int
      serve total turn = do
        let result = answers tree queries turn
        printf "round %d: %d\n" turn result
        return (combine total result)
  printf "%d nodes: %d\n" (size tree) (digest tree)
  total <- foldM serve (digest tree) [1 .. rounds]
  printf "checksum %d\n" total

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
