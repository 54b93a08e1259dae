-- Heaps that outgrow their nodes. Arguments: MODE N PASSES [SIZE].
--   kept     `main` alone builds a tree of 2^N leaves of 60 thunks, 2 kB each. In each pass, sparks search all
--            of it, and evaluate one thunk in every leaf
--   dropped  prints the same, and keeps no tree
--   lookups  a map of N numbers is built in order, and PASSES thousand of them are read in no order
--   rings    likewise, but each value is a short cyclic list
--   log      N lists of 80 numbers are appended to a map, and after each PASSES of them an earlier one is read
--   blobs    likewise, with 40 numbers and a string of 4,100 bytes
--   leak     N numbers are inserted into a map in no order
--   brim     likewise, and then PASSES thousand of them are read
--   pairs    sparks make N boxed arrays of SIZE numbers, and in each pass others read two at a time, element by element
--   turns    sparks make N unboxed arrays of SIZE numbers, and `main` reads one number of each in turn, PASSES times
--   table    sparks read a lazy array of N lists of 600 bytes, each of which needs two earlier ones
--   forM     N boxed arrays of 24 kB are made by a loop in IO
import Control.Monad
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.ByteString as B
import Data.List (foldl')
import qualified Data.Map.Strict as M
import qualified Data.Vector.Unboxed as U
import System.Environment

data Tree = Leaf !(Array Int Int) | Fork !Tree !Tree

mix :: Int -> Int -> Int
{-# NOINLINE mix #-}
mix a b = let y = (a + b) * 0x2545f4914f6cdd1d + 1 in y `xor` (y `shiftR` 29)

grow :: Int -> Int -> Tree
grow 0 seed = Leaf (listArray (0, 59) [mix seed i | i <- [0 .. 59]])
grow depth seed = Fork (grow (depth - 1) (mix seed 1)) (grow (depth - 1) (mix seed 2))

both :: Int -> Int -> Int -> Int
both depth a b = if depth > 10 then b `par` a `pseq` mix a b else a `pseq` mix a b

search :: Int -> Int -> Tree -> Int
search pass _ (Leaf cells) = cells ! (pass `mod` 60)
search pass depth (Fork l r) = both depth (search pass (depth - 1) l) (search pass (depth - 1) r)

imagine :: Int -> Int -> Int -> Int
imagine pass 0 seed = mix seed (pass `mod` 60)
imagine pass depth seed = both depth (imagine pass (depth - 1) (mix seed 1)) (imagine pass (depth - 1) (mix seed 2))

row :: Int -> Array Int Int
{-# NOINLINE row #-}
row seed = let xs = take 1000 (iterate (mix 1) seed) in foldl' (flip seq) () xs `seq` listArray (1, 1000) xs

main :: IO ()
main = do
  mode : numbers <- getArgs
  let n : passes : more = map read numbers
      size = head more
  case mode of
    "kept" -> let tree = grow n 1 in tree `pseq` forM_ [1 .. passes] (\pass -> print (search pass n tree))
    "dropped" -> forM_ [1 .. passes] (\pass -> print (imagine pass n 1))
    "lookups" -> do
      let table = foldl' (\m i -> M.insert i (mix 0 i) m) M.empty [0 .. n - 1]
      print (foldl' (\a i -> mix i (table M.! (a `mod` n))) 0 [1 .. 1000 * passes])
    "log" -> do
      let step (m, h) i =
            let v = take 80 (iterate (mix 1) i)
                h' = mix (h + sum v) (if i `mod` passes == 0 then head (m M.! (mix h i `mod` i)) else 0)
                m' = M.insert i v m
            in h' `seq` m' `seq` (m', h')
      print (snd (foldl' step (M.singleton 0 [0], 0) [1 .. n]))
    "blobs" -> do
      let step (m, h) i =
            let v = take 40 (iterate (mix 1) i)
                blob = B.replicate 4100 (fromIntegral i)
                h' = mix (h + sum v) (if i `mod` passes == 0 then head (fst (m M.! (mix h i `mod` i))) else 0)
                m' = blob `seq` M.insert i (v, blob) m
            in h' `seq` m' `seq` (m', h')
      print (snd (foldl' step (M.singleton 0 ([0], B.empty), 0) [1 .. n]))
    "rings" -> do
      let ring x = let c = x : x + 1 : x + 2 : c in sum (take 3 c) `seq` c
          table = foldl' (\m i -> M.insert i (ring (mix 0 i)) m) M.empty [0 .. n - 1]
      print (foldl' (\a i -> mix i (table M.! (a `mod` n) !! 4)) 0 [1 .. 1000 * passes])
    "leak" -> print (M.size (foldl' (\m i -> M.insert (mix 0 i) i m) M.empty [1 .. n]))
    "brim" -> do
      let table = foldl' (\m i -> M.insert (mix 0 i) i m) M.empty [1 .. n]
      print (foldl' (\a i -> mix i (table M.! mix 0 (1 + a `mod` n))) 0 [1 .. 1000 * passes])
    "pairs" -> do
      let rows = parMap rdeepseq (\i -> listArray (1, size) (iterate (mix 1) i)) [1 .. n]
          meet (a, b) = foldl' mix 0 (listArray (1, size) [a ! i + b ! i | i <- [1 .. size]])
      forM_ [1 .. passes] (\pass -> print (sum (parMap rseq meet (zip rows (drop (7 * pass) rows)))))
    "turns" -> do
      let rows = parMap rseq (\i -> U.generate size (mix i)) [1 .. n]
      sum (map U.length rows) `pseq` print (foldl' (\a i -> foldl' (\b r -> mix i (r U.! (b `mod` size))) a rows) 0 [1 .. passes])
    "table" -> do
      let table = listArray (0, n) (map entry [0 .. n])
          entry 0 = [1 .. 24]
          entry i = zipWith mix (table ! (i `div` 2)) (table ! (i `div` 3)) `using` rdeepseq
          part pass from = foldl' mix pass [sum (table ! i) | i <- [from .. min n (from + 99)]]
      forM_ [1 .. passes] (\pass -> print (sum (parMap rseq (part pass) [0, 100 .. n])))
    _ -> do
      rows <- forM [1 .. n] (\i -> return $! row i)
      forM_ [1 .. passes] (\pass -> print (foldl' (foldl' mix) pass rows))
