{-# LANGUAGE BangPatterns #-}
-- Iterative deepening on the fifteen puzzle, with one board that is changed in place.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.STRef
import Data.Word
import System.Environment

distance :: UArray (Word8, Int) Int
distance = array ((0, 0), (15, 15)) [((t, p), far (fromIntegral t) p) | t <- [0 .. 15], p <- [0 .. 15]]
  where far t p = if t == 0 then 0 else abs (t `div` 4 - p `div` 4) + abs (t `mod` 4 - p `mod` 4)

moves :: Array Int [Int]
moves = listArray (0, 15) [[p - 4 | p > 3] ++ [p - 1 | p `mod` 4 > 0] ++ [p + 1 | p `mod` 4 < 3] ++ [p + 4 | p < 12] | p <- [0 .. 15]]

anyM :: Monad m => (a -> m Bool) -> [a] -> m Bool
anyM _ [] = return False
anyM p (x : xs) = p x >>= \b -> if b then return True else anyM p xs

solve :: [Word8] -> (Int, Int)
solve start = runST $ do
  board <- newListArray (0, 15) start :: ST s (STUArray s Int Word8)
  nodes <- newSTRef 0
  let search !limit !blank !previous !g !h
        | h == 0 = return True
        | g + h > limit = return False
        | otherwise = flip anyM (filter (/= previous) (moves ! blank)) $ \next -> do
            modifySTRef' nodes (+ 1)
            tile <- readArray board next
            writeArray board blank tile
            found <- search limit next blank (g + 1) (h - distance ! (tile, next) + distance ! (tile, blank))
            writeArray board next tile
            return found
      h0 = sum [distance ! (t, p) | (t, p) <- zip start [0 ..]]
      deepen limit = do
        found <- search limit (length (takeWhile (/= 0) start)) (-1) 0 h0
        if found then (,) limit <$> readSTRef nodes else deepen (limit + 2)
  deepen h0

main :: IO ()
main = getArgs >>= print . solve . map read
