{-# LANGUAGE FlexibleContexts #-}
-- Simulated annealing of a tour by reversals, with the generator in a state monad over ST.
import Control.Monad.ST
import Control.Monad.State.Strict
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Word
import System.Environment

below :: Monad m => Int -> StateT Word64 m Int
below n = state $ \s -> let t = s * 6364136223846793005 + 1442695040888963407 in (fromIntegral (t `shiftR` 33) `mod` n, t)

anneal :: UArray (Int, Int) Int -> Int -> Int -> UArray Int Int
anneal d n steps = runSTUArray $ do
  tour <- newListArray (0, n - 1) [0 ..]
  let city i = lift (readArray tour (i `mod` n))
      reverseBetween i j = when (i < j) $ do
        a <- readArray tour i
        readArray tour j >>= writeArray tour i
        writeArray tour j a
        reverseBetween (i + 1) (j - 1)
  flip evalStateT 1 $ forM_ [steps, steps - 1 .. 1] $ \left -> do
    x <- below n
    y <- below n
    let (i, j) = (min x y, max x y)
    ends <- mapM city [i, i + 1, j, j + 1]
    case ends of
      [a, b, c, e] -> do
        slack <- below (1 + 300 * left `div` steps)
        when (d ! (a, c) + d ! (b, e) - d ! (a, b) - d ! (c, e) < slack) $ lift (reverseBetween (i + 1) j)
      _ -> return ()
  return tour

main :: IO ()
main = do
  [n, steps] <- map read <$> getArgs
  let points = evalState (replicateM n ((,) <$> below 1000 <*> below 1000)) 5
      d = listArray ((0, 0), (n - 1, n - 1)) [abs (x - u) + abs (y - v) | (x, y) <- points, (u, v) <- points]
      tour = elems (anneal d n steps)
  print (sum (map (d !) (zip tour (tail (cycle tour)))))
