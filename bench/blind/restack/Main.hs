{-# LANGUAGE BangPatterns #-}
-- The container relocation problem: empty a bay of stacked containers in the order of their numbers,
-- moving as few as possible out of the way. A beam search makes one relocation a round. The whole beam is
-- cut into hands, each hand is expanded and sorted, and the runs are merged into the next beam.
-- Arguments: stacks, tiers, the beam's width, a seed.
module Main (main) where

import Control.Parallel (par, pseq)
import Data.List (foldl', sort, sortOn)
import qualified Data.List as List
import qualified Data.Set as Set
import System.Environment (getArgs)
import System.Random (mkStdGen, randoms)

-- Each stack is listed from its top, and the stacks are sorted.
type Bay = [[Int]]

data Node = Node {score :: !Int, fingerprint :: !Int, wanted :: !Int, bay :: Bay}
  deriving (Eq, Ord)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf k xs = let (a, b) = splitAt k xs in a : chunksOf k b

picks :: [a] -> [(a, [a])]
picks [] = []
picks (x : xs) = (x, xs) : [(y, x : ys) | (y, ys) <- picks xs]

-- Containers that lie above an earlier one must move again. A stack whose earliest is late is a good place for them.
penalty :: Int -> [Int] -> Int
penalty total stack = 2 * total * blocking - earliest
  where
    (blocking, earliest) = foldr visit (0, total + 1) stack
    visit c (!b, !e) = if c > e then (b + 1, e) else (b, c)

-- Takes away every container that can leave, and scores what remains.
settle :: Int -> Int -> Bay -> Node
settle total next stacks = case break ((== [next]) . take 1) stacks of
  (before, (_ : rest) : after) -> settle total (next + 1) (List.insert rest (before ++ after))
  _ -> Node (sum (map (penalty total) stacks)) (foldl' (foldl' mix . (`mix` 0)) 17 stacks) next stacks
  where
    mix h c = h * 1000003 + c

relocations :: Int -> Int -> Node -> [Node]
relocations total height (Node _ _ next stacks) =
  [ settle total next (List.insert rest (List.insert (top : target) untouched))
  | (top : rest, others) <- take 1 (filter (elem next . fst) (picks stacks))
  , (target, untouched) <- picks others
  , length target < height
  ]

merge :: [Node] -> [Node] -> [Node]
merge [] ys = ys
merge xs [] = xs
merge xs@(x : xt) ys@(y : yt) = case compare x y of
  LT -> x : merge xt ys
  EQ -> x : merge xt yt
  GT -> y : merge xs yt

-- The best distinct children of all the hands, in order.
select :: Int -> (Node -> [Node]) -> [[Node]] -> [Node]
select _ _ [] = []
select _ expand [hand] = Set.toAscList (Set.fromList (concatMap expand hand))
select width expand hands = right `par` (left `pseq` length best `pseq` best)
  where
    (as, bs) = splitAt (length hands `div` 2) hands
    left = select width expand as
    right = select width expand bs
    best = take width (merge left right)

main :: IO ()
main = do
  [stacks, tiers, width, seed] <- map read <$> getArgs
  let total = stacks * tiers
      shuffled = map snd (sortOn fst (zip (randoms (mkStdGen seed) :: [Int]) [1 .. total]))
      search :: Int -> Int -> Int -> [Node] -> (Int, Int, Int)
      search !moves !kept !check beam
        | wanted (head beam) > total = (moves, kept, check)
        | otherwise =
            let size = length beam
                next = select width (relocations total (tiers + 2)) (chunksOf (size `div` 512 + 1) beam)
             in search (moves + 1) (kept + size) ((check * 31 + score (last beam)) `mod` 1000000007) next
      (relocated, states, checksum) = search 0 0 0 [settle total 1 (sort (chunksOf tiers shuffled))]
  putStrLn ("relocations: " ++ show relocated)
  putStrLn ("states kept: " ++ show states)
  putStrLn ("checksum of the cut-offs: " ++ show checksum)
