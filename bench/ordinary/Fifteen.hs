{-# LANGUAGE BangPatterns #-}

-- IDA* on the fifteen puzzle, with the board in a mutable array.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.STRef
import Data.Word
import System.Environment (getArgs)

neighbours :: Array Int [Int]
neighbours = listArray (0, 15)
  [[4 * r' + c' | (r', c') <- [(r - 1, c), (r + 1, c), (r, c - 1), (r, c + 1)], inRange ((0, 0), (3, 3)) (r', c')]
  | r <- [0 .. 3], c <- [0 .. 3]]

distance :: UArray (Word8, Int) Int
distance = array ((0, 0), (15, 15)) [((t, p), cost (fromIntegral t) p) | t <- [0 .. 15], p <- [0 .. 15]]
  where
    cost 0 _ = 0
    cost t p = abs (t `div` 4 - p `div` 4) + abs (t `mod` 4 - p `mod` 4)

scramble :: Int -> Int -> [Word8]
scramble steps seed = elems (go steps seed 0 (-1) (listArray (0, 15) [0 ..]))
  where
    go :: Int -> Int -> Int -> Int -> UArray Int Word8 -> UArray Int Word8
    go 0 _ _ _ board = board
    go k s hole before board =
      let options = filter (/= before) (neighbours ! hole)
          next = options !! (s `div` 65536 `mod` length options)
       in go (k - 1) ((s * 1103515245 + 12345) `mod` 2147483648) next hole (board // [(hole, board ! next), (next, 0)])

solve :: [Word8] -> (Int, Int)
solve tiles = runST $ do
  board <- newListArray (0, 15) tiles :: ST s (STUArray s Int Word8)
  nodes <- newSTRef 0
  let start = sum [distance ! (t, p) | (t, p) <- zip tiles [0 ..]]
      dfs !limit !g !h !hole !before
        | g + h > limit = return False
        | h == 0 = return True
        | otherwise = modifySTRef' nodes (+ 1) >> anyM try (filter (/= before) (neighbours ! hole))
        where
          try next = do
            t <- readArray board next
            writeArray board hole t
            found <- dfs limit (g + 1) (h - distance ! (t, next) + distance ! (t, hole)) next hole
            writeArray board next t
            return found
      deepen limit = do
        found <- dfs limit 0 start (length (takeWhile (/= 0) tiles)) (-1)
        if found then (,) limit <$> readSTRef nodes else deepen (limit + 2)
  deepen start

anyM :: Monad m => (a -> m Bool) -> [a] -> m Bool
anyM _ [] = return False
anyM test (x : xs) = test x >>= \ok -> if ok then return True else anyM test xs

main :: IO ()
main = do
  [steps, count] <- map read <$> getArgs
  forM_ [1 .. count] (print . solve . scramble steps)
