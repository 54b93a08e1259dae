-- More data than a node holds, within and around mutable state, a search and chains of thunks. Arguments: WAY ROWS.
-- Each row takes 80 KB. A few sparks first put the job on all nodes.
import Control.Monad
import Control.Monad.ST
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import Data.Array
import Data.Array.ST
import Data.Bits
import Data.List (foldl')
import Data.STRef
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)

{-# NOINLINE row #-}
row :: Int -> Array Int Int
row k = runSTArray $ do
  cells <- newArray (0, 9999) 0
  forM_ [0 .. 9999] $ \i -> writeArray cells i $! mix k i .&. 0xffffff
  return cells

peek :: Int -> Array Int Int -> Int
peek k cells = cells ! (k `mod` 10000)

total :: String -> Int -> Int -> Int
total way seed count = case way of
  -- Rows in references.
  "held" -> runST $ do
    refs <- forM keys (\k -> newSTRef $! row k)
    foldM (\s ref -> readSTRef ref >>= \cells -> return $! mix s (peek s cells)) 0 refs
  -- Rows in a mutable array, some of which are replaced as it is read.
  "listed" -> runST $ do
    table <- newArray (seed + 1, seed + count) (row 0) :: ST s (STArray s Int (Array Int Int))
    forM_ keys (\k -> writeArray table k $! row k)
    forM_ (take 50 keys) (\k -> readArray table k >>= \cells -> writeArray table k $! row (peek k cells))
    foldM (\s k -> readArray table k >>= \cells -> return $! mix s (peek s cells)) 0 keys
  -- References beside rows, which sparks choose from.
  "beside" -> runST $ do
    pairs <- foldM (\rest k -> newSTRef k >>= \ref -> let cells = row k in cells `seq` return ((cells, ref) : rest)) [] keys
    let chosen = parMap rseq (\(cells, ref) -> if odd (peek 1 cells) then Just ref else Nothing) pairs
    forM_ chosen (mapM_ (`modifySTRef'` mix 1))
    foldM (\s (cells, ref) -> readSTRef ref >>= \x -> return $! mix s (x + peek s cells)) 0 pairs
  -- A search, whose bounds read rows through chains of thunks.
  _ -> let rows = listArray (0, count - 1) (map row keys)
           links = listArray (0, count - 1) [if i `mod` 20 == 0 then rows ! i else links ! (i - 1) | i <- [0 .. count - 1]]
           step (depth, cost, k) j = (depth + 1, cost + peek j (links ! (mix k j `mod` count)) `mod` 100, mix k j)
           best = minimise (\(_, cost, _) -> cost) (\(depth, _, _) -> depth == (5 :: Int))
                    (\node -> map (step node) [1, 2, 3]) (0, 0, seed)
        in foldl' (flip seq) () rows `seq` maybe 0 (\(_, _, k) -> foldl' (\s cells -> mix s (peek s cells)) k rows) best
  where keys = [seed + 1 .. seed + count]

main :: IO ()
main = do
  [way, count] <- getArgs
  let seed = sum (parMap rseq (\k -> foldl' mix k [1 .. 500000]) [1 .. 16]) .&. 1
  print seed
  print (total way seed (read count))
