-- | Calls of a kernel, where they meet other mechanisms. With "plain", Haskell does the same in their place.
module Main (main) where

import Control.Kernel
import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Memo
import Control.Parallel.Search
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as Table
import qualified Data.ByteString as B
import Data.List (foldl')
import Data.STRef
import System.Environment

plain, attached :: Int -> Int -> Int
plain steps seed = case foldl' (\x _ -> (75 * x + 74) `mod` 65537) seed [1 .. steps] of
  0 -> errorWithoutStackTrace "kernel mix trapped: a division by zero"
  x -> x
attached steps seed = fst (run (Kernel "mix" 1) [] input)
  where
    input = B.pack [fromIntegral (word `div` 256 ^ place) | word <- [steps, seed], place <- [0 .. 3 :: Int]]

answer :: (Int -> Int -> Int) -> String -> Int
answer mix name = case name of
  "leaves" -> sum (parMap rseq (\i -> mix (500 * i) i) [1 .. 24])
  "long" -> sum (parMap rseq (\i -> sum (parMap rseq (mix 400000) [i, i + 1])) [1, 3, 5])
  "selectors" ->
    let pairs = [let x = mix 3000 i in x `seq` (x, mix 3000 x) | i <- [1 .. 16]]
     in sum (parMap rseq fst pairs) + sum (parMap rseq snd pairs)
  -- Nearly all are cheap, so the long ones are copied too.
  "copies" ->
    let shared = [mix (if i `mod` 50 == 0 then 9000 else 1) i | i <- [1 .. 200]]
     in sum (parMap rseq (\i -> mix 2000 i + sum (drop i shared)) [1 .. 16])
  "state" -> runST $ do
    cell <- newSTRef 1
    forM_ [1 .. 12] $ \i -> do
      x <- readSTRef cell
      let other = mix 3000 i
      writeSTRef cell $! other `par` (mix 3000 x `pseq` other) + x `mod` 100
    readSTRef cell
  "memo" -> let cached = memo (mix 3000) in sum (parMap rseq (\i -> cached (i `mod` 9) + cached i) [1 .. 24])
  "minimise" ->
    let children (depth, cost) = [(depth + 1, cost + mix 800 (cost + i) `mod` 50) | depth < 3, i <- [1 .. 3]]
     in maybe 0 snd (minimise snd ((== 3) . fst) children (0 :: Int, 0))
  "table" -> sum (map Table.size (Table.levels (\x -> [mix 600 (x + i) `mod` 40 | i <- [1, 2]]) [1]))
  "waste" -> sum [mix 0 i `par` mix 4000 i | i <- [1 .. 6]]
  -- 75 * 45438 + 74 is a multiple of 65537.
  _ -> sum (parMap rseq (\i -> mix 3000 i `seq` mix 1 (45426 + i)) [1 .. 16])

main :: IO ()
main = do
  [way, name] <- getArgs
  print (answer (if way == "plain" then plain else attached) name)
