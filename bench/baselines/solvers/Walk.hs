{-# LANGUAGE BangPatterns, FlexibleContexts, ScopedTypeVariables #-}
-- Tabu search for graph colouring, with helpers that take functions.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.STRef
import Data.Word
import System.Environment

loop :: Monad m => Int -> Int -> (Int -> m ()) -> m ()
loop from to f | from >= to = return ()
               | otherwise = f from >> loop (from + 1) to f

modifyArray :: (MArray a e m, Ix i) => a i e -> i -> (e -> e) -> m ()
modifyArray a i f = readArray a i >>= \x -> writeArray a i (f x)

data Graph = Graph { order :: !Int, start :: !(UArray Int Int), target :: !(UArray Int Int) }

neighbours :: Graph -> Int -> (Int -> ST s ()) -> ST s ()
neighbours g v f = loop (start g ! v) (start g ! (v + 1)) $ \e -> f (target g ! e)

random :: STRef s Word64 -> Int -> ST s Int
random ref n = do
  x <- readSTRef ref
  let a = x `xor` (x `shiftL` 13); b = a `xor` (a `shiftR` 7); c = b `xor` (b `shiftL` 17)
  writeSTRef ref c
  return (fromIntegral (c `shiftR` 33) `mod` n)

tabu :: Graph -> Int -> Int -> Int
tabu g k steps = runST $ do
  let n = order g
  seed <- newSTRef 88172645463325252
  colour <- newArray (0, n - 1) 0 :: ST s (STUArray s Int Int)
  clashes <- newArray ((0, 0), (n - 1, k - 1)) 0 :: ST s (STUArray s (Int, Int) Int)
  banned <- newArray ((0, 0), (n - 1, k - 1)) 0 :: ST s (STUArray s (Int, Int) Int)
  loop 0 n $ \v -> random seed k >>= writeArray colour v
  loop 0 n $ \v -> readArray colour v >>= \c -> neighbours g v $ \u -> modifyArray clashes (u, c) (+ 1)
  total <- newSTRef 0
  loop 1 steps $ \t -> do
    best <- newSTRef (maxBound :: Int)
    move <- newSTRef (0, 0)
    loop 0 n $ \v -> do
      c <- readArray colour v
      now <- readArray clashes (v, c)
      when (now > 0) $ loop 0 k $ \d -> when (d /= c) $ do
        until <- readArray banned (v, d)
        new <- readArray clashes (v, d)
        b <- readSTRef best
        when (until < t && new - now < b) $ writeSTRef best (new - now) >> writeSTRef move (v, d)
    (v, d) <- readSTRef move
    c <- readArray colour v
    writeArray colour v d
    neighbours g v $ \u -> modifyArray clashes (u, c) (subtract 1) >> modifyArray clashes (u, d) (+ 1)
    r <- random seed 10
    writeArray banned (v, c) (t + 10 + r)
    modifySTRef' total (+ v)
  readSTRef total

main :: IO ()
main = do
  [n, steps] <- map read <$> getArgs
  let adjacent u v = u /= v && (u * v * 7919 + (u + v) * 104729) `mod` 1009 < 500
      lists = [filter (adjacent v) [0 .. n - 1] | v <- [0 .. n - 1]]
      vector xs = listArray (0, length xs - 1) xs
  print (tabu (Graph n (vector (scanl (+) 0 (map length lists))) (vector (concat lists))) 12 steps)
