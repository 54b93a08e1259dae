{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Mapping, zipping, filtering and scanning vectors.
module Lazuli.Vector.Map where

import qualified Control.Monad as Monad
import Data.Either (partitionEithers)
import qualified Data.List as List
import qualified Data.Maybe as Maybe
import qualified Data.Vector.Generic.Mutable as Mutable
import Lazuli.Base (Located (..), build, oneShot)
import Lazuli.Prim
import Lazuli.ST (runST)
import Lazuli.Vector.Fold
import Lazuli.Vector.Make
import Lazuli.Vector.Slice
import Prelude (Either, Eq (..), Maybe (..), Monad (..), Num (..), Ord (..), flip, fst, id, otherwise, seq, snd, ($))

map :: (Vector v a, Vector v b) => (a -> b) -> v a -> v b
{-# INLINE map #-}
map f v = reading v (\shape xs -> making (mapShape (\_ x -> f x) shape) (List.map f xs))

imap :: (Vector v a, Vector v b) => (Int -> a -> b) -> v a -> v b
{-# INLINE imap #-}
imap f v = reading v (\shape xs -> making (mapShape f shape) (numbered f xs))

mapShape :: (Int -> a -> b) -> Shape a -> Shape b
{-# INLINE mapShape #-}
mapShape f (Indexed size item) = Indexed size (\at -> case item at of Box x -> Box (f at x))
mapShape _ (About size) = About size

indexed :: (Vector v a, Vector v (Int, a)) => v a -> v (Int, a)
{-# INLINE indexed #-}
indexed v = imap (,) v

concatMap :: (Vector v a, Vector v b) => (a -> v b) -> v a -> v b
{-# INLINE concatMap #-}
concatMap f v = selecting (List.concatMap (\x -> toList (f x))) v

-- | By a function on lists, which may give far fewer items than it takes.
selecting :: (Vector v a, Vector v b) => ([a] -> [b]) -> v a -> v b
{-# INLINE selecting #-}
selecting f v = reading v (\shape xs -> making (About (upTo (guess shape))) (f xs))

-- | By one that gives so many more.
through :: (Vector v a, Vector v b) => Int -> ([a] -> [b]) -> v a -> v b
{-# INLINE through #-}
through more f v = reading v (\shape xs -> making (About (guess shape + more)) (f xs))

reverse :: Vector v a => v a -> v a
{-# INLINE reverse #-}
reverse v = indexing v (\size item -> tabulate size (\at -> item (size - 1 - at)))

backpermute, unsafeBackpermute :: (Located, Vector v a, Vector v Int) => v a -> v Int -> v a
{-# INLINE backpermute #-}
{-# INLINE unsafeBackpermute #-}
backpermute !v places =
  indexing places (\size item -> tabulate size (\at -> case item at of Box i -> itemAt v (checkIndex (sizeOf v) i)))
unsafeBackpermute v places = backpermute v places

-- In a monad

mapM :: (Monad m, Vector v a, Vector v b) => (a -> m b) -> v a -> m (v b)
{-# INLINE mapM #-}
mapM f v = imapM (\_ -> f) v

imapM :: (Monad m, Vector v a, Vector v b) => (Int -> a -> m b) -> v a -> m (v b)
{-# INLINE imapM #-}
imapM f v = generateM (sizeOf v) (\at -> case itemAt v at of Box x -> f at x)

forM :: (Monad m, Vector v a, Vector v b) => v a -> (a -> m b) -> m (v b)
{-# INLINE forM #-}
forM v f = mapM f v

iforM :: (Monad m, Vector v a, Vector v b) => v a -> (Int -> a -> m b) -> m (v b)
{-# INLINE iforM #-}
iforM v f = imapM f v

sequence :: (Monad m, Vector v a, Vector v (m a)) => v (m a) -> m (v a)
{-# INLINE sequence #-}
sequence v = mapM id v

filterM :: (Monad m, Vector v a) => (a -> m Bool) -> v a -> m (v a)
{-# INLINE filterM #-}
filterM test v = mapMaybeM (\x -> test x >>= \keep -> return (if keep then Just x else Nothing)) v

mapMaybeM :: (Monad m, Vector v a, Vector v b) => (a -> m (Maybe b)) -> v a -> m (v b)
{-# INLINE mapMaybeM #-}
mapMaybeM f v = collect f (toList v)

zipWithM :: (Monad m, Vector v a, Vector v b, Vector v c) => (a -> b -> m c) -> v a -> v b -> m (v c)
{-# INLINE zipWithM #-}
zipWithM f as bs = izipWithM (\_ -> f) as bs

izipWithM :: (Monad m, Vector v a, Vector v b, Vector v c) => (Int -> a -> b -> m c) -> v a -> v b -> m (v c)
{-# INLINE izipWithM #-}
izipWithM f as bs = zipping f as bs $ \shape actions -> case shape of
  Indexed size item -> generateM size (\at -> case item at of Box m -> m)
  About _ -> collect (\m -> m >>= \x -> return (Just x)) actions

zipWithM_ :: (Monad m, Vector v a, Vector v b) => (a -> b -> m c) -> v a -> v b -> m ()
{-# INLINE zipWithM_ #-}
zipWithM_ f as bs = izipWithM_ (\_ -> f) as bs

izipWithM_ :: (Monad m, Vector v a, Vector v b) => (Int -> a -> b -> m c) -> v a -> v b -> m ()
{-# INLINE izipWithM_ #-}
izipWithM_ f as bs = zipping f as bs (\_ actions -> Monad.sequence_ actions)

-- Zipping

-- | As 'reading', for two vectors side by side.
zipping :: (Vector v a, Vector v b) => (Int -> a -> b -> c) -> v a -> v b -> (Shape c -> [c] -> r) -> r
{-# INLINE zipping #-}
zipping f as bs use = reading as (\shape xs -> alongside f bs use shape xs)

-- | Adds a vector to those that are being zipped.
alongside :: Vector v b => (Int -> a -> b -> c) -> v b -> (Shape c -> [c] -> r) -> Shape a -> [a] -> r
{-# INLINE alongside #-}
alongside f bs use left xs = reading bs $ \right ys ->
  let shape = case (left, right) of
        (Indexed size first, Indexed other second) ->
          Indexed (min size other) (\at -> case first at of Box a -> case second at of Box b -> Box (f at a b))
        _ -> About (min (guess left) (guess right))
   in use shape $ case (shape, left, right) of
        (Indexed size item, _, _) -> itemsBetween 0 size item
        (_, Indexed size first, _) -> beside (\at b -> case first at of Box a -> Box (f at a b)) size ys
        (_, _, Indexed size second) -> beside (\at a -> case second at of Box b -> Box (f at a b)) size xs
        _ -> numbered (\at (a, b) -> f at a b) (List.zip xs ys)

-- | For at most so many items of a list.
beside :: (Int -> a -> Box b) -> Int -> [a] -> [b]
{-# INLINE beside #-}
beside f size xs = [y | Box y <- numbered f (List.take size xs)]

zipWith :: (Vector v a, Vector v b, Vector v c) => (a -> b -> c) -> v a -> v b -> v c
{-# INLINE zipWith #-}
zipWith f as bs = izipWith (\_ -> f) as bs

zipWith3 :: (Vector v a, Vector v b, Vector v c, Vector v d) => (a -> b -> c -> d) -> v a -> v b -> v c -> v d
{-# INLINE zipWith3 #-}
zipWith3 f as bs cs = izipWith3 (\_ -> f) as bs cs

zipWith4 :: (Vector v a, Vector v b, Vector v c, Vector v d, Vector v e)
  => (a -> b -> c -> d -> e) -> v a -> v b -> v c -> v d -> v e
{-# INLINE zipWith4 #-}
zipWith4 f as bs cs ds = zipping (\_ -> f) as bs (alongside (\_ -> id) cs (alongside (\_ -> id) ds making))

izipWith :: (Vector v a, Vector v b, Vector v c) => (Int -> a -> b -> c) -> v a -> v b -> v c
{-# INLINE izipWith #-}
izipWith f as bs = zipping f as bs making

izipWith3 :: (Vector v a, Vector v b, Vector v c, Vector v d) => (Int -> a -> b -> c -> d) -> v a -> v b -> v c -> v d
{-# INLINE izipWith3 #-}
izipWith3 f as bs cs = zipping f as bs (alongside (\_ -> id) cs making)

zip :: (Vector v a, Vector v b, Vector v (a, b)) => v a -> v b -> v (a, b)
{-# INLINE zip #-}
zip as bs = zipWith (,) as bs

zip3 :: (Vector v a, Vector v b, Vector v c, Vector v (a, b, c)) => v a -> v b -> v c -> v (a, b, c)
{-# INLINE zip3 #-}
zip3 as bs cs = zipWith3 (,,) as bs cs

zip4 :: (Vector v a, Vector v b, Vector v c, Vector v d, Vector v (a, b, c, d))
  => v a -> v b -> v c -> v d -> v (a, b, c, d)
{-# INLINE zip4 #-}
zip4 as bs cs ds = zipWith4 (,,,) as bs cs ds

unzip :: (Vector v a, Vector v b, Vector v (a, b)) => v (a, b) -> (v a, v b)
{-# INLINE unzip #-}
unzip v = (map fst v, map snd v)

unzip3 :: (Vector v a, Vector v b, Vector v c, Vector v (a, b, c)) => v (a, b, c) -> (v a, v b, v c)
{-# INLINE unzip3 #-}
unzip3 v = (map (\(a, _, _) -> a) v, map (\(_, b, _) -> b) v, map (\(_, _, c) -> c) v)

-- Filtering

filter :: Vector v a => (a -> Bool) -> v a -> v a
{-# INLINE filter #-}
filter keep v = selecting (List.filter keep) v

ifilter :: Vector v a => (Int -> a -> Bool) -> v a -> v a
{-# INLINE ifilter #-}
ifilter keep v = imapMaybe (\at x -> if keep at x then Just x else Nothing) v

mapMaybe :: (Vector v a, Vector v b) => (a -> Maybe b) -> v a -> v b
{-# INLINE mapMaybe #-}
mapMaybe f v = selecting (Maybe.mapMaybe f) v

imapMaybe :: (Vector v a, Vector v b) => (Int -> a -> Maybe b) -> v a -> v b
{-# INLINE imapMaybe #-}
imapMaybe f v = selecting (\xs -> Maybe.catMaybes (numbered f xs)) v

uniq :: (Vector v a, Eq a) => v a -> v a
{-# INLINE uniq #-}
uniq v = selecting (\xs -> build (\more end -> List.foldr (step more) (\_ -> end) xs Nothing)) v
  where
    step more x next = oneShot (\previous -> if previous == Just x then next previous else more x (next (Just x)))

partition, unstablePartition :: Vector v a => (a -> Bool) -> v a -> (v a, v a)
{-# INLINE partition #-}
{-# INLINE unstablePartition #-}
partition test v = case unstablePartition test v of (kept, others) -> (kept, reverse others)
unstablePartition test v = runST $ do
  target <- Mutable.new (sizeOf v)
  let step kept at x
        | test x = Mutable.write target kept x >> return (kept + 1)
        | otherwise = Mutable.write target (sizeOf v - 1 - at + kept) x >> return kept
  kept <- ifoldM' step 0 v
  frozenBy vectorOf target >>= \both -> return (splitAt kept both)

partitionWith :: (Vector v a, Vector v b, Vector v c) => (a -> Either b c) -> v a -> (v b, v c)
partitionWith f v = case partitionEithers (List.map f (toList v)) of (bs, cs) -> (fromList bs, fromList cs)

-- Scanning

-- | A running fold. The first function evaluates as much of each state as it should, the second chooses between the
-- states before and after an item, and the third may add the last state.
scan :: (a -> r -> r) -> (a -> a -> r -> r) -> (a -> r) -> (a -> b -> a) -> a -> [b] -> r
{-# INLINE scan #-}
scan settle emit end f start xs = List.foldr step (\acc -> settle acc (end acc)) xs start
  where
    {-# INLINE step #-}
    step x next = oneShot (\acc -> settle acc (let new = f acc x in emit acc new (next new)))

scanl, scanl', prescanl, prescanl', postscanl, postscanl' ::
  forall v a b. (Vector v a, Vector v b) => (a -> b -> a) -> a -> v b -> v a
{-# INLINE scanl #-}
{-# INLINE scanl' #-}
{-# INLINE prescanl #-}
{-# INLINE prescanl' #-}
{-# INLINE postscanl #-}
{-# INLINE postscanl' #-}
scanl f start v = through 1 (scanAll (asItem @v) f start) v
scanl' f start v = start `seq` scanl f start v -- In GHC too, a boxed vector's later items stay lazy.
prescanl f start v = through 0 (\xs -> chained @v (scanBefore (\_ r -> r) f start xs)) v
prescanl' f start v = through 0 (\xs -> chained @v (scanBefore seq f start xs)) v
postscanl f start v = through 0 (\xs -> chained @v (scanAfter (\_ r -> r) f start xs)) v
postscanl' f start v = through 0 (\xs -> chained @v (scanAfter seq f start xs)) v

scanAll, scanBefore, scanAfter :: (forall r. a -> r -> r) -> (a -> b -> a) -> a -> [b] -> [a]
{-# INLINE scanAll #-}
{-# INLINE scanBefore #-}
{-# INLINE scanAfter #-}
scanAll settle f start xs = build (\more end -> scan settle (\old _ -> more old) (`more` end) f start xs)
scanBefore settle f start xs = build (\more end -> scan settle (\old _ -> more old) (\_ -> end) f start xs)
scanAfter settle f start xs =
  build (\more end -> scan settle (\_ new rest -> settle new (more new rest)) (\_ -> end) f start xs)

scanl1, scanl1', scanr1, scanr1' :: (Located, Vector v a) => (a -> a -> a) -> v a -> v a
{-# INLINE scanl1 #-}
{-# INLINE scanl1' #-}
{-# INLINE scanr1 #-}
{-# INLINE scanr1' #-}
scanl1 f v = scanl f (head v) (tail v)
scanl1' f v = scanl' f (head v) (tail v)
scanr1 f v = scanr f (last v) (init v)
scanr1' f v = scanr' f (last v) (init v)

iscanl, iscanl' :: forall v a b. (Vector v a, Vector v b) => (Int -> a -> b -> a) -> a -> v b -> v a
{-# INLINE iscanl #-}
{-# INLINE iscanl' #-}
iscanl f start v = through 1 (\xs -> scanAll (asItem @v) (\acc (at, x) -> f at acc x) start (numbered (,) xs)) v
iscanl' f start v = start `seq` iscanl f start v

scanr, scanr', prescanr, prescanr', postscanr, postscanr' ::
  (Vector v a, Vector v b) => (a -> b -> b) -> b -> v a -> v b
{-# INLINE scanr #-}
{-# INLINE scanr' #-}
{-# INLINE prescanr #-}
{-# INLINE prescanr' #-}
{-# INLINE postscanr #-}
{-# INLINE postscanr' #-}
scanr f end v = fromRight (scanl (flip f) end) v
scanr' f end v = fromRight (scanl' (flip f) end) v
prescanr f end v = fromRight (prescanl (flip f) end) v
prescanr' f end v = fromRight (prescanl' (flip f) end) v
postscanr f end v = fromRight (postscanl (flip f) end) v
postscanr' f end v = fromRight (postscanl' (flip f) end) v

fromRight :: (Vector v a, Vector v b) => (v a -> v b) -> v a -> v b
{-# INLINE fromRight #-}
fromRight f v = modify Mutable.reverse (f (reverse v))
