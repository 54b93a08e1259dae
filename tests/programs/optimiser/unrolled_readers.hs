-- Loops over literal lists that read a stream are unrolled. These leave early, branch, skip or restart.
import Control.Monad
import Data.List

stream :: [Int]
stream = 1 : 1 : zipWith (\a b -> (a + b) `mod` 1000003) stream (tail stream)

at :: Int -> Int
{-# NOINLINE at #-}
at k = stream !! k

main :: IO ()
main = do
  n <- length <$> getContents
  let subsets [] = [0]
      subsets (k : ks) = map (+ at k) (subsets ks) ++ subsets ks
      alternate (k : _ : ks) = at k : alternate ks
      alternate ks = ks
      restart [] = []
      restart (k : ks) = at k : if k == 9 then restart [1, 2] else restart ks
      pairs (k : ks) (j : js) = (at k, j) : pairs ks js
      pairs ks js = [(length ks, length js)]
  print (subsets [3, n + 4, 5])
  print (alternate [3, 4, n + 5, 6, 7], restart [3, n + 9, 4], pairs [1, 2] [n, 4, 5], pairs [n, 2, 3] [4])
  print (takeWhile (< 50) (map at [5, n + 6, 20, -1]), find ((> 9) . at) [1, n + 9, -1], scanl (\a k -> a + at k) 0 [n, 7])
  forM_ [n, 8] $ \a -> forM_ [2, a] $ \k -> when (k > 0) (print (at k))
  foldM (\total k -> print total >> pure (total + at k)) 0 [n, 10, 20] >>= print
