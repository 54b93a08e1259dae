{-# LANGUAGE FlexibleContexts, RecordWildCards #-}

-- Counts Langford pairings as an exact cover, with dancing links in unboxed arrays.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.STRef
import System.Environment (getArgs)

data Links s = Links {left, right, up, down, column, size :: STUArray s Int Int, solutions :: STRef s Int}

rowsFor :: Int -> [[Int]]
rowsFor n = [[k, n + i, n + i + k + 1] | k <- [1 .. n], i <- [1 .. 2 * n - k - 1]]

build :: Int -> [[Int]] -> ST s (Links s)
build columns rows = do
  let total = columns + sum (map length rows)
      table = newListArray (0, total)
  left <- table (columns : [0 ..])
  right <- table ([1 .. columns] ++ repeat 0)
  [up, down, column] <- replicateM 3 (table [0 ..])
  size <- newArray (0, columns) 0
  solutions <- newSTRef 0
  let addRow first row = do
        let nodes = [first .. first + length row - 1]
        forM_ (zip3 nodes row (tail (cycle nodes))) $ \(node, c, next) -> do
          above <- readArray up c
          writeArray up node above
          writeArray down above node
          writeArray down node c
          writeArray up c node
          writeArray column node c
          writeArray right node next
          writeArray left next node
          readArray size c >>= writeArray size c . (+ 1)
        return (first + length row)
  foldM_ addRow (columns + 1) rows
  return Links {..}

around :: STUArray s Int Int -> Int -> (Int -> ST s ()) -> ST s ()
around links start act = readArray links start >>= go
  where
    go node = unless (node == start) $ act node >> readArray links node >>= go

cover, uncover :: Links s -> Int -> ST s ()
cover Links {..} c = do
  l <- readArray left c
  r <- readArray right c
  writeArray right l r
  writeArray left r l
  around down c $ \i -> around right i $ \j -> do
    u <- readArray up j
    d <- readArray down j
    writeArray down u d
    writeArray up d u
    k <- readArray column j
    readArray size k >>= writeArray size k . subtract 1
uncover Links {..} c = do
  around up c $ \i -> around left i $ \j -> do
    k <- readArray column j
    readArray size k >>= writeArray size k . (+ 1)
    readArray up j >>= \u -> writeArray down u j
    readArray down j >>= \d -> writeArray up d j
  readArray left c >>= \l -> writeArray right l c
  readArray right c >>= \r -> writeArray left r c

search :: Links s -> ST s ()
search links@Links {..} = do
  first <- readArray right 0
  if first == 0
    then modifySTRef' solutions (+ 1)
    else do
      best <- newSTRef (maxBound, first)
      around right 0 $ \c -> readArray size c >>= \n -> modifySTRef' best (min (n, c))
      (_, c) <- readSTRef best
      cover links c
      around down c $ \r -> do
        around right r (readArray column >=> cover links)
        search links
        around left r (readArray column >=> uncover links)
      uncover links c

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print $ runST $ do
    links <- build (3 * n) (rowsFor n)
    search links
    readSTRef (solutions links)
