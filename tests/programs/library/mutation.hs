{-# LANGUAGE FlexibleContexts, RankNTypes, ScopedTypeVariables #-}

import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Data.Array.Base (getNumElements, numElements, unsafeAt, unsafeRead, unsafeWrite)
import Data.Array.ST
import Data.Array.Unboxed
import Data.Array.Unsafe
import Data.Int
import Data.STRef
import Data.Word

sieve :: Int -> UArray Int Bool
sieve n = runSTUArray $ do
  marks <- newArray (2, n) True
  forM_ [2 .. n] $ \p -> do
    prime <- readArray marks p
    when prime $ forM_ [p * p, p * p + p .. n] $ \q -> writeArray marks q False
  return marks

swap a i j = do
  x <- readArray a i
  readArray a j >>= writeArray a i
  writeArray a j x

-- Each has its own state, though the calls are alike.
counter :: ST s (ST s Int)
counter = do
  ref <- newSTRef 0
  return (modifySTRef' ref (+ 1) >> readSTRef ref)

data Node s = Node {parent :: STRef s (Maybe (Node s))} deriving (Eq)

root :: Node s -> ST s (Node s)
root node = readSTRef (parent node) >>= maybe (return node) root

items :: forall e. (Show e, Ord e, IArray UArray e) => (forall s. e -> ST s (STUArray s Int e)) -> e -> e -> IO ()
items new x y = do
  let full = runSTUArray (new x)
  print (elems (full // [(1, y)]) == x : y : replicate 68 x, full == full, compare full (full // [(69, y)]), full ! 69)
  print (listArray (0, 2) [y] :: UArray Int e)

main :: IO ()
main = do
  print [p | (p, True) <- assocs (sieve 60)]
  print (runST (do a <- counter; b <- counter; sequence [a, a, b, a, b]), runST (join counter), runST (join counter))
  print $ runST $ do
    nodes <- replicateM 4 (Node <$> newSTRef Nothing)
    zipWithM_ (\a b -> writeSTRef (parent a) (Just b)) nodes (take 2 (tail nodes))
    roots <- mapM root nodes
    return (map (== head roots) roots)
  print $ runST $ do
    ref <- newSTRef [1 :: Int]
    before <- readSTRef ref
    let same = id ref
    same `par` modifySTRef same (2 :)
    (,) before <$> readSTRef ref
  print $ runSTArray $ do
    a <- newListArray ((0, 'a'), (1 :: Int, 'b')) (words "one two three four")
    swap a (0, 'a') (1, 'b')
    return a
  print $ runST $ do
    a <- thaw (listArray (1, 5) [10 ..] :: UArray Int Int) :: ST s (STUArray s Int Int)
    first <- freeze a
    listed <- getElems a
    swap a 1 5
    unsafeRead a 1 >>= unsafeWrite a 2 . negate
    second <- unsafeFreeze a
    b <- mapArray (* 2) a >>= mapIndices (0, 1) (+ 4)
    (,,,,) (first :: Array Int Int, second :: UArray Int Int, listed) (a == a, a == b)
      <$> getAssocs b <*> getBounds b <*> getNumElements a
  print $ runST $ do
    rows <- newArray_ (0, 2 :: Int) :: ST s (STArray s Int (STUArray s Int Double))
    forM_ [0 .. 2] $ \i -> newArray (0, 1) 0.5 >>= writeArray rows i
    forM_ [1 .. 3000] $ \k -> do
      row <- readArray rows (k `mod` 3)
      readArray row 1 >>= writeArray row 1 . (+ fromIntegral k)
    getElems rows >>= mapM getElems
  print $ runST $ do
    table <- unsafeThaw (listArray (0, 999) (repeat []) :: Array Int [Int]) :: ST s (STArray s Int [Int])
    forM_ [1 .. 50000] $ \k -> readArray table (k * 7 `mod` 1000) >>= writeArray table (k * 7 `mod` 1000) . (k :)
    sum . map sum <$> getElems table
  let grid = array ((0, 0, 0), (1, 1, 2)) [((i, j, k), i + j * k) | i <- [0, 1], j <- [0, 1], k <- [0 .. 2]] :: UArray (Int, Int, Int) Int
  print (grid ! (1, 1, 2), unsafeAt grid 5, numElements grid, indices (ixmap (0, 1) (\i -> (i, i, i)) grid))
  print (amap even (accum (+) (accumArray (+) 1 (0, 2) [(1, 4), (1, 5)]) [(0, 1)] :: UArray Int Int))
  items (newArray (0, 69)) True False
  items (newArray (0, 69)) 'x' '\1000'
  items (newArray (0, 69)) (-3 :: Int8) 127
  items (newArray (0, 69)) (-300 :: Int16) 5
  items (newArray (0, 69)) (minBound :: Int32) 5
  items (newArray (0, 69)) (minBound :: Int64) 5
  items (newArray (0, 69)) (200 :: Word8) 0
  items (newArray (0, 69)) (maxBound :: Word16) 5
  items (newArray (0, 69)) (maxBound :: Word32) 5
  items (newArray (0, 69)) (0 :: Word64) maxBound
  items (newArray (0, 69)) (7 :: Word) 5
  items (newArray (0, 69)) (-0.1 :: Float) 5
  items (newArray (0, 69)) (-0.1 :: Double) 5
