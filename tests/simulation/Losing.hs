-- Rounds of sparks that each read all the results of the round before, and so lose by spreading over a slow link.
-- usage: KIND ROUNDS. The kind says what else the job does.
module Main where

import Control.Monad (foldM, forM_, when)
import Control.Monad.ST
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as Table
import Data.Bits
import Data.IORef
import Data.List (foldl', transpose)
import Data.STRef
import Debug.Trace
import System.Environment
import System.Random (randomRIO)

stir :: Int -> Int -> Int
stir work x = foldl' (\h i -> let y = (h + i) * 0x2545F4914F6CDD1D in y `xor` (y `shiftR` 31)) x [1 .. work]

step :: (Int -> Int) -> [Int] -> [Int]
step work states = parMap rdeepseq (work . sum . concat) (transpose (parMap rdeepseq send states))
  where
    send state = let s = work state in [[s * (to + i) | i <- [1 .. 60]] | to <- [1 .. length states]]

inState :: Int -> Int
inState x = runST $ do
  cell <- newSTRef x
  forM_ [1 .. 10] $ \i -> modifySTRef' cell (stir 300 . (+ i))
  readSTRef cell

halves :: Int -> (Int, Int)
halves x = (stir 1500 x, stir 1500 (x + 1))
{-# NOINLINE halves #-}

search :: Int -> Int
search x = maybe 0 snd (minimise snd ((== 4) . fst) children (0 :: Int, 0))
  where
    children (depth, cost) = [(depth + 1, cost + stir 200 (x + cost + i) `mod` 9) | depth < 4, i <- [1 .. 3]]

tally :: [Int] -> Int
tally xs = Table.size (Table.fromList [((x + i) `mod` 997, ()) | x <- xs, i <- [1 .. 40]])

main :: IO ()
main = do
  [kind, count] <- getArgs
  seed <- if kind == "input" then length <$> getContents else pure 0
  total <- newIORef (0 :: Int)
  let rounds = read count :: Int
      work n = case kind of
        "state" -> inState
        "selectors" -> \x -> let (a, b) = halves x in a `xor` b
        "growing" | 2 * n > rounds -> stir 100000
        _ -> stir 3000
      more n states = case kind of
        "search" | n `mod` 20 == 0 -> search (head states)
        "table" | n `mod` 20 == 0 -> tally states
        "error" | n == rounds -> error "the last round"
        "loop" | n == rounds -> let x = x + head states in x
        _ -> 0
      hoard = [stir 1 i | i <- [1 .. if kind `elem` ["hoard", "laden"] then 100000 else 0]]
      play states n = do
        let next = step (work n) states
        print (sum next + more n next)
        when (kind == "main") $ randomRIO (1, 99) >>= \x -> modifyIORef total (+ x) >> readIORef total >>= print
        when (kind == "chatty") $ putStrLn (replicate 8000 (toEnum (97 + n `mod` 26)))
        when (n `mod` 50 == 0) $ traceM ("round " ++ show n)
        when (n == rounds `div` 2) $ print (sum hoard)
        pure next
  when (kind == "laden") $ print (sum hoard)
  _ <- foldM play [seed + 1 .. seed + 16] [1 .. rounds]
  print (length hoard)
