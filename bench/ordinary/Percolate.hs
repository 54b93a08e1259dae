{-# LANGUAGE FlexibleContexts #-}

-- Random grids: clusters by union and find, and distances by a breadth-first search with a queue.
import Control.Monad.ST
import Control.Monad.State.Strict
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Sequence (Seq (..), (><))
import qualified Data.Sequence as Seq
import Data.Word
import System.Environment (getArgs)

type Grid = UArray (Int, Int) Bool

next :: State Word64 Word64
next = do
  modify' (\a -> let b = a `xor` (a `shiftL` 13); c = b `xor` (b `shiftR` 7) in c `xor` (c `shiftL` 17))
  get

randomGrid :: Int -> State Word64 Grid
randomGrid n = listArray ((0, 0), (n - 1, n - 1)) <$> replicateM (n * n) ((< 62) . (`mod` 100) <$> next)

clusters :: Grid -> Int
clusters grid = runST $ do
  parent <- newListArray (0, rangeSize (bounds grid) - 1) [0 ..] :: ST s (STUArray s Int Int)
  let find x = do
        p <- readArray parent x
        if p == x then return x else do
          r <- find p
          writeArray parent x r
          return r
      unite count (a, b) = do
        ra <- find (index (bounds grid) a)
        rb <- find (index (bounds grid) b)
        if ra == rb then return count else (count - 1) <$ writeArray parent ra rb
  foldM unite (length (filter id (elems grid)))
    [(p, q) | (p@(r, c), True) <- assocs grid, q <- [(r - 1, c), (r, c - 1)], inRange (bounds grid) q, grid ! q]

distances :: Grid -> UArray (Int, Int) Int
distances grid = runSTUArray $ do
  table <- newArray (bounds grid) (-1)
  let sources = [p | (p@(0, _), True) <- assocs grid]
      loop Empty = return table
      loop (p@(r, c) :<| queue) = do
        d <- readArray table p
        fresh <- filterM (fmap (< 0) . readArray table)
          [q | q <- [(r + 1, c), (r - 1, c), (r, c + 1), (r, c - 1)], inRange (bounds grid) q, grid ! q]
        forM_ fresh $ \q -> writeArray table q (d + 1)
        loop (queue >< Seq.fromList fresh)
  forM_ sources $ \p -> writeArray table p 0
  loop (Seq.fromList sources)

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  forM_ (evalState (replicateM count (randomGrid n)) 88172645463325252) $ \grid ->
    print (clusters grid, maximum (elems (distances grid)))
