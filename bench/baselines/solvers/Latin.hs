{-# LANGUAGE FlexibleContexts #-}
-- Counts Latin rectangles by backtracking, with arrays in a record.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.STRef
import System.Environment

data Board s = Board
  { size :: Int
  , grid :: STUArray s (Int, Int) Int
  , inRow :: STUArray s (Int, Int) Bool
  , inColumn :: STUArray s (Int, Int) Bool
  , nodes :: STRef s Int
  }

place :: Board s -> Int -> Int -> Int -> Bool -> ST s ()
place b r c v on = do
  writeArray (grid b) (r, c) (if on then v else 0)
  writeArray (inRow b) (r, v) on
  writeArray (inColumn b) (c, v) on

allowed :: Board s -> Int -> Int -> Int -> ST s Bool
allowed b r c v = do
  x <- readArray (inRow b) (r, v)
  if x then return False else not <$> readArray (inColumn b) (c, v)

search :: Board s -> Int -> Int -> ST s Int
search b r c
  | r > 4 = return 1
  | c > size b = search b (r + 1) 2
  | otherwise = do
      modifySTRef' (nodes b) (+ 1)
      let try total v = do
            ok <- allowed b r c v
            if not ok then return total else do
              place b r c v True
              k <- search b r (c + 1)
              place b r c v False
              return $! total + k
      if r == 2 && c < 5 then try 0 (c + 1) else foldM try 0 [1 .. size b]

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print $ runST $ do
    let box = ((1, 1), (n, n))
    b <- Board n <$> newArray box 0 <*> newArray box False <*> newArray box False <*> newSTRef 0
    forM_ [1 .. n] $ \i -> place b 1 i i True >> place b i 1 i True
    k <- search b 2 2
    (,) k <$> readSTRef (nodes b)
