-- All shortest paths, by the method of Floyd and Warshall.
import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
import System.Environment

paths :: Int -> UArray (Int, Int) Int
paths n = runSTUArray $ do
  d <- newArray ((1, 1), (n, n)) 1000000000
  forM_ [1 .. n] $ \i -> forM_ [1 .. 5] $ \k -> writeArray d (i, (i * i * k + 7 * k) `mod` n + 1) (1 + (i * k) `mod` 97)
  forM_ [1 .. n] $ \k -> forM_ [1 .. n] $ \i -> forM_ [1 .. n] $ \j -> do
    a <- readArray d (i, k)
    b <- readArray d (k, j)
    c <- readArray d (i, j)
    when (a + b < c) $ writeArray d (i, j) (a + b)
  return d

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print (sum (filter (< 1000000000) (elems (paths n))))
