{-# LANGUAGE RecordWildCards, FlexibleContexts #-}
-- Dancing links on Langford pairs.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.STRef
import System.Environment

type Vector s = STUArray s Int Int

data Links s = Links { left, right, up, down, column, count :: !(Vector s) }

walk :: Vector s -> Int -> (Int -> ST s ()) -> ST s ()
walk next from action = readArray next from >>= go
  where go i = unless (i == from) $ action i >> readArray next i >>= go

cover, uncover :: Links s -> Int -> ST s ()
cover Links{..} c = do
  l <- readArray left c
  r <- readArray right c
  writeArray right l r
  writeArray left r l
  walk down c $ \i -> walk right i $ \j -> do
    u <- readArray up j
    d <- readArray down j
    writeArray down u d
    writeArray up d u
    k <- readArray column j
    readArray count k >>= writeArray count k . pred
uncover Links{..} c = do
  walk up c $ \i -> walk left i $ \j -> do
    k <- readArray column j
    readArray count k >>= writeArray count k . succ
    u <- readArray up j
    d <- readArray down j
    writeArray down u j
    writeArray up d j
  l <- readArray left c
  r <- readArray right c
  writeArray right l c
  writeArray left r c

solve :: Links s -> STRef s Int -> ST s ()
solve x@Links{..} found = do
  first <- readArray right 0
  if first == 0 then modifySTRef' found (+ 1) else do
    let choose best _ 0 = return best
        choose best least c = do
          k <- readArray count c
          next <- readArray right c
          if k < least then choose c k next else choose best least next
    c <- choose first maxBound first
    cover x c
    walk down c $ \i -> do
      walk right i $ \j -> readArray column j >>= cover x
      solve x found
      walk left i $ \j -> readArray column j >>= uncover x
    uncover x c

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let rows = [[k, n + p, n + p + k + 1] | k <- [1 .. n], p <- [1 .. 2 * n - k - 1]]
      m = 3 * n
      total = m + 3 * length rows
  print $ runST $ do
    let new = newListArray (0, total) [0 ..]
    x@Links{..} <- Links <$> new <*> new <*> new <*> new <*> new <*> newArray (0, total) 0
    let ring is = forM_ (zip is (tail (cycle is))) $ \(a, b) -> writeArray right a b >> writeArray left b a
    ring [0 .. m]
    forM_ (zip [m + 1, m + 4 ..] rows) $ \(at, row) -> do
      ring [at .. at + 2]
      forM_ (zip [at ..] row) $ \(i, c) -> do
        u <- readArray up c
        writeArray down u i >> writeArray up i u >> writeArray down i c >> writeArray up c i
        writeArray column i c
        readArray count c >>= writeArray count c . succ
    found <- newSTRef 0
    solve x found
    readSTRef found
