-- The longest common subsequence of three strings, in a table of three dimensions.
import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
import Data.Int
import System.Environment

text :: Int -> Int -> UArray Int Char
text n seed = listArray (1, n) ["acgt" !! (x `div` 64 `mod` 4) | x <- iterate (\x -> x * 48271 `mod` 2147483647) seed]

common :: Int -> UArray Int Char -> UArray Int Char -> UArray Int Char -> Int32
common n a b c = table ! (n, n, n)
  where
    table = runSTUArray $ do
      t <- newArray ((0, 0, 0), (n, n, n)) 0
      forM_ [1 .. n] $ \i -> forM_ [1 .. n] $ \j -> forM_ [1 .. n] $ \k ->
        if a ! i == b ! j && b ! j == c ! k
          then readArray t (i - 1, j - 1, k - 1) >>= writeArray t (i, j, k) . (+ 1)
          else do
            x <- readArray t (i - 1, j, k)
            y <- readArray t (i, j - 1, k)
            z <- readArray t (i, j, k - 1)
            writeArray t (i, j, k) (maximum [x, y, z])
      return t

main :: IO ()
main = do
  [n, rounds] <- map read <$> getArgs
  print [common n (text n s) (text n (s + 100)) (text n (s + 200)) | s <- [1 .. rounds]]
