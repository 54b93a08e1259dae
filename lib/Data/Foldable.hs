{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Structures that can be folded. A function calls the method that GHC's calls, or 'toList' in place of 'foldr', which
-- fuses away.
--
-- An instance defines the methods that GHC's does: they differ from the defaults in ties, in NaNs, in how they
-- bracket, and in laziness. tests/programs/library/ties.hs compares them.
module Data.Foldable
  ( Foldable (..)
  , foldrM, foldlM, traverse_, for_, sequenceA_, asum, mapM_, forM_, sequence_, msum
  , concat, concatMap, and, or, any, all, maximumBy, minimumBy, notElem, find
  ) where

import Lazuli.Base hiding (foldr)
import qualified Lazuli.Base as List (foldr)
import Lazuli.Folding
import qualified Lazuli.List as List
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim

infix 4 `elem`, `notElem`

class Foldable t where
  fold :: Monoid m => t m -> m
  foldMap, foldMap' :: Monoid m => (a -> m) -> t a -> m
  foldr, foldr' :: (a -> b -> b) -> b -> t a -> b
  foldl, foldl' :: (b -> a -> b) -> b -> t a -> b
  foldr1, foldl1 :: Located => (a -> a -> a) -> t a -> a
  toList :: t a -> [a]
  null :: t a -> Bool
  length :: t a -> Int
  elem :: Eq a => a -> t a -> Bool
  maximum, minimum :: (Located, Ord a) => t a -> a
  sum, product :: Num a => t a -> a

  {-# INLINE foldMap #-}
  {-# INLINE foldMap' #-}
  {-# INLINE foldl' #-}
  {-# INLINE toList #-}
  fold xs = foldMap id xs
  foldMap f xs = foldr (\x rest -> mappend (f x) rest) mempty xs
  foldMap' f xs = foldl' (\acc x -> acc <> f x) mempty xs
  foldr f end xs = case foldMap (\x -> Outward (f x)) xs of Outward g -> g end
  foldr' f end xs = foldl (\next x acc -> next $! f x acc) id xs end
  foldl f start xs = case foldMap (\x -> Inward (\acc -> f acc x)) xs of Inward g -> g start
  foldl' f start xs = foldr (\x next -> oneShot (\acc -> next $! f acc x)) id xs start
  foldr1 f xs = List.foldr1 f (toList xs)
  -- Not by 'foldl', which would leave a thunk for each item. Either way the whole spine is walked.
  foldl1 f xs = List.foldl1 f (toList xs)
  -- Not by 'build': a program's own foldr may evaluate what it is given for the rest of the list.
  toList xs = foldr (:) [] xs
  null xs = foldr (\_ _ -> False) True xs
  length xs = foldl' (\n _ -> n + 1) 0 xs
  elem x xs = any (x ==) xs
  maximum xs = case foldMap' (Greatest . Just) xs of Greatest found -> orEmpty "maximum" found
  minimum xs = case foldMap' (Least . Just) xs of Least found -> orEmpty "minimum" found
  sum xs = case foldMap' Added xs of Added total -> total
  product xs = case foldMap' Multiplied xs of Multiplied total -> total

orEmpty :: Located => String -> Maybe a -> a
{-# INLINE orEmpty #-}
orEmpty function = maybe (List.emptyList function) id

instance Foldable [] where
  {-# INLINE foldr #-}
  {-# INLINE foldl #-}
  {-# INLINE foldl' #-}
  {-# INLINE foldl1 #-}
  {-# INLINE foldr1 #-}
  {-# INLINE toList #-}
  {-# INLINE null #-}
  {-# INLINE length #-}
  {-# INLINE elem #-}
  {-# INLINE maximum #-}
  {-# INLINE minimum #-}
  {-# INLINE sum #-}
  {-# INLINE product #-}
  foldr f end xs = List.foldr f end xs
  foldl f start xs = List.foldl f start xs
  foldl' f start xs = List.foldl' f start xs
  foldl1 f xs = List.foldl1 f xs
  foldr1 f xs = List.foldr1 f xs
  toList xs = xs
  null xs = List.null xs
  length xs = List.length xs
  elem x xs = List.elem x xs
  maximum xs = List.maximum xs
  minimum xs = List.minimum xs
  sum xs = List.sum xs
  product xs = List.product xs

instance Foldable Maybe where
  foldMap f m = maybe mempty f m
  foldr f end m = maybe end (\x -> f x end) m

instance Foldable (Either e) where
  foldMap f m = either (\_ -> mempty) f m
  foldr f end m = either (\_ -> end) (\x -> f x end) m

instance Foldable ((,) a) where
  foldMap f (_, x) = f x
  foldr f end (_, x) = f x end
  length _ = 1
  null _ = False

foldrM :: (Foldable t, Monad m) => (a -> b -> m b) -> b -> t a -> m b
foldrM f end xs = foldl (\next x acc -> f x acc >>= next) return xs end

foldlM :: (Foldable t, Monad m) => (b -> a -> m b) -> b -> t a -> m b
{-# INLINE foldlM #-}
foldlM f start xs = foldActions f start (toList xs)

traverse_ :: (Foldable t, Applicative f) => (a -> f b) -> t a -> f ()
{-# INLINE traverse_ #-}
traverse_ f xs = foldr (\x rest -> f x *> rest) (pure ()) xs

for_ :: (Foldable t, Applicative f) => t a -> (a -> f b) -> f ()
{-# INLINE for_ #-}
for_ xs f = traverse_ f xs

sequenceA_ :: (Foldable t, Applicative f) => t (f a) -> f ()
{-# INLINE sequenceA_ #-}
sequenceA_ actions = traverse_ id actions

mapM_ :: (Foldable t, Monad m) => (a -> m b) -> t a -> m ()
{-# INLINE mapM_ #-}
mapM_ f xs = foldr (\x rest -> f x >> rest) (return ()) xs

forM_ :: (Foldable t, Monad m) => t a -> (a -> m b) -> m ()
{-# INLINE forM_ #-}
forM_ xs f = mapM_ f xs

sequence_ :: (Foldable t, Monad m) => t (m a) -> m ()
{-# INLINE sequence_ #-}
sequence_ actions = mapM_ id actions

asum :: (Foldable t, Alternative f) => t (f a) -> f a
{-# INLINE asum #-}
asum choices = foldr (<|>) empty choices

msum :: (Foldable t, MonadPlus m) => t (m a) -> m a
{-# INLINE msum #-}
msum choices = asum choices

concat :: Foldable t => t [a] -> [a]
{-# INLINE concat #-}
concat xss = List.concat (toList xss)

concatMap :: Foldable t => (a -> [b]) -> t a -> [b]
{-# INLINE concatMap #-}
concatMap f xs = List.concatMap f (toList xs)

and, or :: Foldable t => t Bool -> Bool
{-# INLINE and #-}
{-# INLINE or #-}
and xs = all id xs
or xs = any id xs

any, all :: Foldable t => (a -> Bool) -> t a -> Bool
{-# INLINE any #-}
{-# INLINE all #-}
any test xs = case foldMap (\x -> Some (test x)) xs of Some holds -> holds
all test xs = case foldMap (\x -> Every (test x)) xs of Every holds -> holds

-- | Of equal elements, 'maximumBy' gives the last and 'minimumBy' the first.
maximumBy, minimumBy :: (Located, Foldable t) => (a -> a -> Ordering) -> t a -> a
{-# INLINE maximumBy #-}
{-# INLINE minimumBy #-}
maximumBy order xs = List.reduce "maximumBy" (\a b -> case order a b of GT -> a; _ -> b) (toList xs)
minimumBy order xs = List.reduce "minimumBy" (\a b -> case order a b of GT -> b; _ -> a) (toList xs)

notElem :: (Foldable t, Eq a) => a -> t a -> Bool
{-# INLINE notElem #-}
notElem x xs = not (elem x xs)

find :: Foldable t => (a -> Bool) -> t a -> Maybe a
{-# INLINE find #-}
find test xs = case foldMap (\x -> Earliest (if test x then Just x else Nothing)) xs of Earliest found -> found
