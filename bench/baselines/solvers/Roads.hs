{-# LANGUAGE FlexibleContexts, NamedFieldPuns #-}
-- Dijkstra's algorithm on a grid, with a binary heap.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.STRef
import System.Environment

data Heap s = Heap { keys :: STUArray s Int Double, items :: STUArray s Int Int, used :: STRef s Int }

swap :: (MArray a e m, Ix i) => a i e -> i -> i -> m ()
swap a i j = do { x <- readArray a i; y <- readArray a j; writeArray a i y; writeArray a j x }

whenM :: Monad m => m Bool -> m () -> m ()
whenM test action = test >>= \b -> when b action

less :: Heap s -> Int -> Int -> ST s Bool
less h i j = liftM2 (<) (readArray (keys h) i) (readArray (keys h) j)

exchange :: Heap s -> Int -> Int -> ST s ()
exchange Heap{keys, items} i j = swap keys i j >> swap items i j

push :: Heap s -> Double -> Int -> ST s ()
push h key item = do
  modifySTRef (used h) (+ 1)
  n <- readSTRef (used h)
  writeArray (keys h) n key >> writeArray (items h) n item
  let up i = when (i > 1) $ whenM (less h i (i `div` 2)) $ exchange h i (i `div` 2) >> up (i `div` 2)
  up n

pop :: Heap s -> ST s (Maybe (Double, Int))
pop h = readSTRef (used h) >>= \n -> if n == 0 then return Nothing else do
  least <- (,) <$> readArray (keys h) 1 <*> readArray (items h) 1
  exchange h 1 n
  writeSTRef (used h) (n - 1)
  let down i = do
        j <- foldM (\b c -> (\l -> if l then c else b) <$> less h c b) i (filter (< n) [2 * i, 2 * i + 1])
        when (j /= i) (exchange h i j >> down j)
  down 1
  return (Just least)

distances :: UArray (Int, Int) Double -> (Int, Int) -> UArray (Int, Int) Double
distances cost from = runSTUArray $ do
  let box@(_, (_, w)) = bounds cost
  best <- newArray box (1 / 0)
  h <- Heap <$> newArray_ (1, 4 * rangeSize box) <*> newArray_ (1, 4 * rangeSize box) <*> newSTRef 0
  let reach d p = whenM ((d <) <$> readArray best p) $ writeArray best p d >> push h d (index box p)
      go = pop h >>= mapM_ (\(d, i) -> do
        let (r, c) = i `divMod` (w + 1)
        whenM ((== d) <$> readArray best (r, c)) $
          forM_ [(r - 1, c), (r + 1, c), (r, c - 1), (r, c + 1)] $ \p -> when (inRange box p) $ reach (d + cost ! p) p
        go)
  reach 0 from >> go
  return best

main :: IO ()
main = do
  [n, rounds] <- map read <$> getArgs
  let cost = listArray ((0, 0), (n, n)) [fromIntegral (x `mod` 100 + 1) | x <- iterate (\x -> x * 48271 `mod` 2147483647) (7 :: Int)]
  print [distances cost (k, k) ! (n, n) | k <- [1 .. rounds]]
