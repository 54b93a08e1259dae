{-# LANGUAGE BangPatterns #-}

-- | Functions on any monad.
module Control.Monad
  ( Functor (..), Monad ((>>=), (>>), return), MonadFail (..), MonadPlus (..)
  , mapM, mapM_, forM, forM_, sequence, sequence_, (=<<), (>=>), (<=<), forever, void
  , join, msum, mfilter, filterM, mapAndUnzipM, zipWithM, zipWithM_, foldM, foldM_, replicateM, replicateM_
  , guard, when, unless, liftM, liftM2, liftM3, liftM4, liftM5, ap, (<$!>)
  ) where

import Data.Foldable (foldlM, forM_, msum, sequenceA_)
import Data.Traversable (forM)
import Lazuli.Monad (Alternative (..), MonadPlus (..), liftA2)

infixr 1 >=>, <=<
infixl 4 <$!>

(>=>) :: Monad m => (a -> m b) -> (b -> m c) -> a -> m c
{-# INLINE (>=>) #-}
f >=> g = \x -> f x >>= g

(<=<) :: Monad m => (b -> m c) -> (a -> m b) -> a -> m c
{-# INLINE (<=<) #-}
g <=< f = f >=> g

forever :: Applicative f => f a -> f b
forever step = let loop = step *> loop in loop

void :: Functor f => f a -> f ()
void m = () <$ m

join :: Monad m => m (m a) -> m a
{-# INLINE join #-}
join m = m >>= id

mfilter :: MonadPlus m => (a -> Bool) -> m a -> m a
{-# INLINE mfilter #-}
mfilter keep m = m >>= \x -> if keep x then return x else mzero

filterM :: Applicative m => (a -> m Bool) -> [a] -> m [a]
{-# INLINE filterM #-}
filterM keep xs = foldr (\x rest -> liftA2 (\kept ys -> if kept then x : ys else ys) (keep x) rest) (pure []) xs

mapAndUnzipM :: Applicative m => (a -> m (b, c)) -> [a] -> m ([b], [c])
mapAndUnzipM f xs = unzip <$> traverse f xs

zipWithM :: Applicative m => (a -> b -> m c) -> [a] -> [b] -> m [c]
{-# INLINE zipWithM #-}
zipWithM f as bs = sequenceA (zipWith f as bs)

zipWithM_ :: Applicative m => (a -> b -> m c) -> [a] -> [b] -> m ()
{-# INLINE zipWithM_ #-}
zipWithM_ f as bs = sequenceA_ (zipWith f as bs)

foldM :: (Foldable t, Monad m) => (b -> a -> m b) -> b -> t a -> m b
{-# INLINE foldM #-}
foldM f start xs = foldlM f start xs

foldM_ :: (Foldable t, Monad m) => (b -> a -> m b) -> b -> t a -> m ()
{-# INLINE foldM_ #-}
foldM_ f start xs = foldlM f start xs >> return ()

replicateM :: Applicative m => Int -> m a -> m [a]
replicateM n step = traverse (\_ -> step) [1 .. n]

replicateM_ :: Applicative m => Int -> m a -> m ()
replicateM_ n step = if n <= 0 then pure () else step *> replicateM_ (n - 1) step

guard :: Alternative f => Bool -> f ()
{-# INLINE guard #-}
guard holds = if holds then pure () else empty

when, unless :: Applicative f => Bool -> f () -> f ()
{-# INLINE when #-}
{-# INLINE unless #-}
when holds step = if holds then step else pure ()
unless holds step = if holds then pure () else step

liftM :: Monad m => (a -> r) -> m a -> m r
{-# INLINE liftM #-}
liftM f m = m >>= \a -> return (f a)

liftM2 :: Monad m => (a -> b -> r) -> m a -> m b -> m r
{-# INLINE liftM2 #-}
liftM2 f ma mb = ma >>= \a -> liftM (f a) mb

liftM3 :: Monad m => (a -> b -> c -> r) -> m a -> m b -> m c -> m r
liftM3 f ma mb mc = ma >>= \a -> liftM2 (f a) mb mc

liftM4 :: Monad m => (a -> b -> c -> d -> r) -> m a -> m b -> m c -> m d -> m r
liftM4 f ma mb mc md = ma >>= \a -> liftM3 (f a) mb mc md

liftM5 :: Monad m => (a -> b -> c -> d -> e -> r) -> m a -> m b -> m c -> m d -> m e -> m r
liftM5 f ma mb mc md me = ma >>= \a -> liftM4 (f a) mb mc md me

ap :: Monad m => m (a -> b) -> m a -> m b
{-# INLINE ap #-}
ap mf m = liftM2 id mf m

(<$!>) :: Monad m => (a -> b) -> m a -> m b
{-# INLINE (<$!>) #-}
f <$!> m = m >>= \a -> let !b = f a in return b
