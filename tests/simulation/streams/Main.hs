-- Long lazy lists that one node makes and another reads, and their meetings with other mechanisms. Sparks return the
-- first cells, so that the rest is made away from `main`.
module Main (main) where

import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Search
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import Data.List (foldl')
import Data.STRef
import System.Environment (getArgs)

-- Takes time in proportion to its first argument.
stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffffffffffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

-- So many cells, and then whatever follows from the last.
cells :: Int -> (Int -> [Int]) -> Int -> [Int]
cells 0 rest x = rest x
cells n rest x = let y = stir 1 x in y `seq` y : cells (n - 1) rest y

digest :: [Int] -> Int
digest = foldl' (\h x -> 31 * h + x) 0

elsewhere :: (Int -> [Int]) -> [[Int]]
elsewhere list = let lists = parMap rseq (\k -> list $! stir 6000 k) [1 .. 8] in foldr pseq (drop 6 lists) lists

program :: String -> Int -> [Int]
program "whole" n = map digest (elsewhere (cells n (const [])))
program "buffered" n = map (digest . take n) (elsewhere chunks)
  where chunks x = concat (map (cells 200 (const []) . stir 400) [x ..] `using` parBuffer 4 rdeepseq)
program "shared" n = let list = cells n (const []) 1 in head list `pseq` parMap rseq (\k -> digest (drop k list)) [1 .. 4]
program "error" n = map digest (elsewhere (cells n (\_ -> error "at the end")))
program "loop" n = map digest (elsewhere (\x -> let list = cells n (\_ -> drop (n + 1) list) x in list))
program "selectors" n = map digest (elsewhere (fst . span (>= 0) . cells n (const [-1])))
program "state" n = map digest (elsewhere (map doubled . cells n (const [])))
  where doubled x = runST (newSTRef x >>= \r -> modifySTRef r (* 2) >> readSTRef r)
program "search" n = lists `pseq` maybe [] id (minimise cost ((== 2) . length) (\path -> map (: path) [0 .. 2]) [])
  where
    lists = elsewhere (cells n (const []))
    cost [a, b] = digest (drop a (lists !! b)) `mod` 100
    cost _ = 0
-- In these three, what follows the cells that are read must do no harm.
program "unread-error" n = beginnings n (\_ -> error "unread")
program "unread-endless" n = beginnings n (\x -> reverse [x ..])
program "unread-huge" n = beginnings n (\x -> elems (listArray (0, 2 ^ 27) (repeat x) :: UArray Int Int))
program name _ = error ("no program " ++ name)

beginnings :: Int -> (Int -> [Int]) -> [Int]
beginnings n rest = total `pseq` stir 20000 total `pseq` total : map (!! (n - 1)) lists
  where
    lists = elsewhere (cells n rest)
    total = sum (map (digest . take n) lists)

main :: IO ()
main = do
  [name, n] <- getArgs
  print (program name (read n))
