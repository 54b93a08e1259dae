{-# LANGUAGE BangPatterns, MonoLocalBinds #-}
-- The density of states of a protein in the HP model: every fold of the chain on the cubic lattice, counted by its
-- contacts between hydrophobic residues. Each spark finishes one prefix on a lattice of its own.
module Main (main) where

import Control.Monad
import Control.Monad.ST
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Array.Unboxed
import Data.List (dropWhileEnd, transpose)
import System.Environment (getArgs)

zeros :: Int -> ST s (STUArray s Int Int)
zeros n = newArray (0, n - 1) 0

-- The steps that a walk which has used so many axes may take, with the new count. This removes the symmetries.
steps :: Int -> Int -> [(Int, Int)]
steps side used = [(s * d, used) | d <- take used units, s <- [1, -1]] ++ [(d, used + 1) | d <- take 1 (drop used units)]
  where units = [1, side, side * side]

prefixes :: Int -> Int -> [([Int], Int)]
prefixes side 1 = [([side * side * side `div` 2], 0)]
prefixes side k =
  [(head walk + d : walk, used') | (walk, used) <- prefixes side (k - 1), (d, used') <- steps side used, head walk + d `notElem` walk]

finish :: Int -> String -> ([Int], Int) -> [Int]
finish side protein (walk, axes) = runST $ do
  let n = length protein
      oily = listArray (0, n - 1) (map (== 'H') protein) :: UArray Int Bool
      moves = listArray (0, 3) (map (steps side) [0 .. 3]) :: Array Int [(Int, Int)]
  lattice <- zeros (side * side * side)
  counts <- zeros (2 * n)
  let place i cell
        | oily ! i = do
            writeArray lattice cell 2
            near <- foldM (\ !a (d, _) -> (\x -> a + x `quot` 2) <$> readArray lattice (cell + d)) 0 (moves ! 3)
            return (near - fromEnum (i > 0 && oily ! (i - 1)))
        | otherwise = writeArray lattice cell 1 >> return 0
      extend !i !cell !used !contacts
        | i == n = readArray counts contacts >>= writeArray counts contacts . (+ 1)
        | otherwise = forM_ (moves ! used) $ \(d, used') -> do
            there <- readArray lattice (cell + d)
            when (there == 0) $ do
              gained <- place i (cell + d)
              extend (i + 1) (cell + d) used' (contacts + gained)
              writeArray lattice (cell + d) 0
  begun <- zipWithM place [0 ..] (reverse walk)
  extend (length walk) (head walk) axes (sum begun)
  getElems counts

main :: IO ()
main = do
  [protein, depth] <- getArgs
  let side = 2 * length protein + 1
      parts = parMap rdeepseq (finish side protein) (prefixes side (read depth))
      density = dropWhileEnd (== 0) (map sum (transpose parts))
  putStrLn ("folds " ++ show (sum density))
  putStrLn ("by contacts " ++ show density)
