{-# LANGUAGE CPP #-}
-- Parts and zips of vectors that are never made, at each edge.
import Control.Monad
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U

#define INDEXED (U.generate n (* 3))
#define LISTED (U.filter odd (U.enumFromN (1 :: Int) (2 * n)))
#define PARTS(v) (U.take k v, U.drop k v, v U.!? k, U.sum (U.take 2 (U.drop k v)), U.reverse (U.drop k v), U.dropWhile (< k) v, U.length (U.take k v))
#define ZIPS(v) (U.izipWith (,,) v (U.generate k id), U.izipWith (,,) v (U.enumFromTo 5 (k + 4)), U.zip3 (U.replicate 3 'a') v (U.fromList [1 .. k]))

main :: IO ()
main = forM_ [0, 1, 4] $ \n -> do
  forM_ [minBound, -1, 0, 1, 3, 4, 5, maxBound] $ \k -> print (PARTS(INDEXED), PARTS(LISTED))
  forM_ [0, 2, 6] $ \k -> do
    print (ZIPS(INDEXED), ZIPS(LISTED))
    U.zipWithM (\a b -> print a >> return (a + b)) LISTED (U.enumFromN 0 k) >>= print
  when (n > 0) $ print (U.head INDEXED, U.last INDEXED, U.head LISTED, U.last LISTED, LISTED U.! (n - 1))
  print (V.length (V.take 2 (V.map (`div` 0) (V.enumFromN (1 :: Int) n))))
  print (U.length (U.filter (> n) (U.enumFromN 0 3000000) U.++ U.empty))
