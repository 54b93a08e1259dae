{-# LANGUAGE BangPatterns #-}

-- | Folding and searching vectors.
module Lazuli.Vector.Fold where

import qualified Control.Monad as Monad
import qualified Data.List as List
import Lazuli.Base (Located (..), build, oneShot)
import Lazuli.List (reduceOr)
import Lazuli.Prim
import Lazuli.Storage (get)
import Lazuli.Text (failAt)
import Lazuli.Vector.Make
import Lazuli.Vector.Slice
import Prelude
  ( Eq (..), Maybe (..), Monad (..), Monoid (..), Num (..), Ord (..), Ordering (..), String, fmap, fst, id, maybe, not
  , snd, ($), (&&), (.), (<>)
  )

-- | The items, each given to a function with its position.
numbered :: (Int -> a -> b) -> [a] -> [b]
{-# INLINE numbered #-}
numbered f xs = build $ \more end ->
  List.foldr (\x next -> oneShot (\ !at -> more (f at x) (next (at + 1)))) (\ !_ -> end) xs 0

entries, entriesBackwards :: Vector v a => v a -> [(Int, a)]
{-# INLINE entries #-}
{-# INLINE entriesBackwards #-}
entries v = numbered (,) (toList v)
entriesBackwards v = build $ \more end -> indexing v $ \size item ->
  let go !at = if at < 0 then end else case item at of Box x -> more (at, x) (go (at - 1)) in go (size - 1)

backwards :: Vector v a => v a -> [a]
{-# INLINE backwards #-}
backwards v = [x | (_, x) <- entriesBackwards v]

foldl, foldl' :: Vector v b => (a -> b -> a) -> a -> v b -> a
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start v = List.foldl f start (toList v)
foldl' f start v = List.foldl' f start (toList v)

foldr, foldr' :: Vector v a => (a -> b -> b) -> b -> v a -> b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
foldr f end v = List.foldr f end (toList v)
foldr' f end v = List.foldl' (\acc x -> f x acc) end (backwards v)

foldl1, foldl1', foldr1, foldr1' :: (Located, Vector v a) => (a -> a -> a) -> v a -> a
{-# INLINE foldl1 #-}
{-# INLINE foldl1' #-}
{-# INLINE foldr1 #-}
{-# INLINE foldr1' #-}
foldl1 f v = case itemAt v (checkIndex (sizeOf v) 0) of Box x -> foldl f x (drop 1 v)
foldl1' f v = reduce "foldl1'" f (toList v)
foldr1 f v = case itemAt v (checkIndex (sizeOf v) (sizeOf v - 1)) of Box x -> foldr f x (init v)
foldr1' f v = reduce "foldr1'" (\acc x -> f x acc) (backwards v)

reduce :: Located => String -> (a -> a -> a) -> [a] -> a
{-# INLINE reduce #-}
reduce function combine xs = reduceOr (failAt site (function <> ": empty vector")) combine xs

ifoldl, ifoldl' :: Vector v b => (a -> Int -> b -> a) -> a -> v b -> a
{-# INLINE ifoldl #-}
{-# INLINE ifoldl' #-}
ifoldl f start v = List.foldl (\acc (at, x) -> f acc at x) start (entries v)
ifoldl' f start v = List.foldl' (\acc (at, x) -> f acc at x) start (entries v)

ifoldr, ifoldr' :: Vector v a => (Int -> a -> b -> b) -> b -> v a -> b
{-# INLINE ifoldr #-}
{-# INLINE ifoldr' #-}
ifoldr f end v = List.foldr (\(at, x) acc -> f at x acc) end (entries v)
ifoldr' f end v = List.foldl' (\acc (at, x) -> f at x acc) end (entriesBackwards v)

foldMap, foldMap' :: (Monoid m, Vector v a) => (a -> m) -> v a -> m
{-# INLINE foldMap #-}
{-# INLINE foldMap' #-}
foldMap f v = foldr (\x rest -> mappend (f x) rest) mempty v
foldMap' f v = foldl' (\acc x -> mappend acc (f x)) mempty v

all, any :: Vector v a => (a -> Bool) -> v a -> Bool
{-# INLINE all #-}
{-# INLINE any #-}
all test v = List.all test (toList v)
any test v = List.any test (toList v)

and, or :: Vector v Bool => v Bool -> Bool
{-# INLINE and #-}
{-# INLINE or #-}
and v = all id v
or v = any id v

sum, product :: (Vector v a, Num a) => v a -> a
{-# INLINE sum #-}
{-# INLINE product #-}
sum v = foldl' (+) 0 v
product v = foldl' (*) 1 v

maximum, minimum :: (Located, Vector v a, Ord a) => v a -> a
{-# INLINE maximum #-}
{-# INLINE minimum #-}
maximum v = reduce "maximum" max (toList v)
minimum v = reduce "minimum" min (toList v)

-- Of equal items, these choose the first.

maximumBy, minimumBy :: (Located, Vector v a) => (a -> a -> Ordering) -> v a -> a
{-# INLINE maximumBy #-}
{-# INLINE minimumBy #-}
maximumBy order v = reduce "maximumBy" (unless LT order) (toList v)
minimumBy order v = reduce "minimumBy" (unless GT order) (toList v)

maxIndex, minIndex :: (Located, Vector v a, Ord a) => v a -> Int
{-# INLINE maxIndex #-}
{-# INLINE minIndex #-}
maxIndex v = maxIndexBy compare v
minIndex v = minIndexBy compare v

maxIndexBy, minIndexBy :: (Located, Vector v a) => (a -> a -> Ordering) -> v a -> Int
{-# INLINE maxIndexBy #-}
{-# INLINE minIndexBy #-}
maxIndexBy order v = fst (reduce "maxIndex" (unless LT (\a b -> order (snd a) (snd b))) (entries v))
minIndexBy order v = fst (reduce "minIndex" (unless GT (\a b -> order (snd a) (snd b))) (entries v))

-- | The first of two, unless they are in this order.
unless :: Ordering -> (a -> a -> Ordering) -> a -> a -> a
{-# INLINE unless #-}
unless beaten order x y = if order x y == beaten then y else x

eqBy :: (Vector v a, Vector v b) => (a -> b -> Bool) -> v a -> v b -> Bool
{-# INLINE eqBy #-}
eqBy same a b = sizeOf a == sizeOf b && cmpBy (\x y -> if same x y then EQ else LT) a b == EQ

cmpBy :: (Vector v a, Vector v b) => (a -> b -> Ordering) -> v a -> v b -> Ordering
{-# INLINE cmpBy #-}
cmpBy order a b = case (sliceOf a, sliceOf b) of
  (Slice i m xs, Slice j n ys) ->
    let !shorter = min m n
        go !at
          | at >= shorter = compare m n
          | Box x <- get xs (i + at), Box y <- get ys (j + at) = order x y <> go (at + 1)
     in go 0

-- In a monad

foldM, foldM' :: (Monad m, Vector v b) => (a -> b -> m a) -> a -> v b -> m a
{-# INLINE foldM #-}
{-# INLINE foldM' #-}
foldM f start v = Monad.foldM f start (toList v)
foldM' f !start v = foldM (\acc x -> f acc x >>= \ !next -> return next) start v

foldM_, foldM'_ :: (Monad m, Vector v b) => (a -> b -> m a) -> a -> v b -> m ()
{-# INLINE foldM_ #-}
{-# INLINE foldM'_ #-}
foldM_ f start v = foldM f start v >> return ()
foldM'_ f start v = foldM' f start v >> return ()

ifoldM, ifoldM' :: (Monad m, Vector v b) => (a -> Int -> b -> m a) -> a -> v b -> m a
{-# INLINE ifoldM #-}
{-# INLINE ifoldM' #-}
ifoldM f start v = Monad.foldM (\acc (at, x) -> f acc at x) start (entries v)
ifoldM' f !start v = ifoldM (\acc at x -> f acc at x >>= \ !next -> return next) start v

ifoldM_, ifoldM'_ :: (Monad m, Vector v b) => (a -> Int -> b -> m a) -> a -> v b -> m ()
{-# INLINE ifoldM_ #-}
{-# INLINE ifoldM'_ #-}
ifoldM_ f start v = ifoldM f start v >> return ()
ifoldM'_ f start v = ifoldM' f start v >> return ()

fold1M, fold1M' :: (Located, Monad m, Vector v a) => (a -> a -> m a) -> v a -> m a
{-# INLINE fold1M #-}
{-# INLINE fold1M' #-}
fold1M f v = headM v >>= \x -> foldM f x (drop 1 v)
fold1M' f v = headM v >>= \x -> foldM' f x (drop 1 v)

mapM_ :: (Monad m, Vector v a) => (a -> m b) -> v a -> m ()
{-# INLINE mapM_ #-}
mapM_ f v = Monad.mapM_ f (toList v)

imapM_ :: (Monad m, Vector v a) => (Int -> a -> m b) -> v a -> m ()
{-# INLINE imapM_ #-}
imapM_ f v = Monad.mapM_ (\(at, x) -> f at x) (entries v)

forM_ :: (Monad m, Vector v a) => v a -> (a -> m b) -> m ()
{-# INLINE forM_ #-}
forM_ v f = mapM_ f v

iforM_ :: (Monad m, Vector v a) => v a -> (Int -> a -> m b) -> m ()
{-# INLINE iforM_ #-}
iforM_ v f = imapM_ f v

sequence_ :: (Monad m, Vector v (m a)) => v (m a) -> m ()
{-# INLINE sequence_ #-}
sequence_ v = mapM_ id v

-- Searching

infix 4 `elem`, `notElem`

elem, notElem :: (Vector v a, Eq a) => a -> v a -> Bool
{-# INLINE elem #-}
{-# INLINE notElem #-}
elem x v = any (x ==) v
notElem x v = not (elem x v)

find :: Vector v a => (a -> Bool) -> v a -> Maybe a
{-# INLINE find #-}
find test v = foldr (\x rest -> if test x then Just x else rest) Nothing v

findIndex, findIndexR :: Vector v a => (a -> Bool) -> v a -> Maybe Int
{-# INLINE findIndex #-}
{-# INLINE findIndexR #-}
findIndex test v = ifoldr (\at x rest -> if test x then Just at else rest) Nothing v
findIndexR test v = fmap fst (List.find (test . snd) (entriesBackwards v))

findIndices :: (Vector v a, Vector v Int) => (a -> Bool) -> v a -> v Int
{-# INLINE findIndices #-}
findIndices test v = fromList [at | (at, x) <- entries v, test x]

elemIndex :: (Vector v a, Eq a) => a -> v a -> Maybe Int
{-# INLINE elemIndex #-}
elemIndex x v = findIndex (x ==) v

elemIndices :: (Vector v a, Vector v Int, Eq a) => a -> v a -> v Int
{-# INLINE elemIndices #-}
elemIndices x v = findIndices (x ==) v

takeWhile, dropWhile :: Vector v a => (a -> Bool) -> v a -> v a
{-# INLINE takeWhile #-}
{-# INLINE dropWhile #-}
takeWhile keep v = fromList (List.takeWhile keep (toList v))
dropWhile skip v = readingUnmade (\stored -> snd (span skip stored)) v $ \shape xs ->
  making (About (upTo (guess shape))) (build (\more end -> List.foldr (step more) (\_ -> end) xs True))
  where
    {-# INLINE step #-}
    step more x next = oneShot (\isAtStart -> if isAtStart && skip x then next True else more x (next False))

span, break :: Vector v a => (a -> Bool) -> v a -> (v a, v a)
{-# INLINE span #-}
{-# INLINE break #-}
span keep v = break (not . keep) v
break stop v = let !at = maybe (sizeOf v) id (findIndex stop v) in splitAt at v
