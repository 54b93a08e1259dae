-- Held and Karp's table for a tour, and then knight's tours on an immutable board.
import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Int
import Data.List (sortOn)
import System.Environment (getArgs)

shortest :: Int -> Int32
shortest n = minimum [table ! (bit n - 1, j) + cost ! (j, 0) | j <- [1 .. n - 1]]
  where
    cost = listArray ((0, 0), (n - 1, n - 1)) [fromIntegral ((i * 37 + j * 91 + i * j * 13) `mod` 100) | i <- [1 .. n], j <- [1 .. n]] :: UArray (Int, Int) Int32
    table = runSTUArray $ do
      best <- newArray ((0, 0), (bit n - 1 :: Int, n - 1)) 1000000
      writeArray best (1, 0) 0
      forM_ [1, 3 .. bit n - 1] $ \set ->
        forM_ (filter (testBit set) [0 .. n - 1]) $ \i -> do
          here <- readArray best (set, i)
          forM_ [j | j <- [0 .. n - 1], not (testBit set j)] $ \j -> do
            old <- readArray best (setBit set j, j)
            when (here + cost ! (i, j) < old) $ writeArray best (setBit set j, j) (here + cost ! (i, j))
      return best

type Board = UArray (Int, Int) Int8

tours :: Board -> Int8 -> (Int, Int) -> [Board]
tours board k (r, c)
  | fromIntegral k == rangeSize (bounds board) = [board']
  | otherwise = concatMap (tours board' (k + 1)) (sortOn (length . free) (free (r, c)))
  where
    board' = board // [((r, c), k)]
    free (y, x) = [p | (dy, dx) <- jumps, let p = (y + dy, x + dx), inRange (bounds board) p, board' ! p == 0]
    jumps = [(a, b) | a <- [-2 .. 2], b <- [-2 .. 2], abs (a * b) == 2]

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  print (shortest n)
  print (elems (tours (listArray ((1, 1), (6, 6)) (repeat 0)) 1 (1, 1) !! count))
