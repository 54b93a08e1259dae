{-# LANGUAGE NoImplicitPrelude #-}

-- | Structures that can be visited from left to right with effects, keeping their shape.
module Data.Traversable (Traversable (..), for, forM, mapAccumL, mapAccumR, fmapDefault, foldMapDefault) where

import Data.Foldable
import Lazuli.Base hiding (foldr)
import Lazuli.Monad

class (Functor t, Foldable t) => Traversable t where
  traverse :: Applicative f => (a -> f b) -> t a -> f (t b)
  sequenceA :: Applicative f => t (f a) -> f (t a)
  mapM :: Monad m => (a -> m b) -> t a -> m (t b)
  sequence :: Monad m => t (m a) -> m (t a)

  {-# INLINE sequenceA #-}
  {-# INLINE mapM #-}
  {-# INLINE sequence #-}
  traverse f xs = sequenceA (fmap f xs)
  sequenceA actions = traverse id actions
  mapM f xs = traverse f xs
  sequence actions = sequenceA actions

instance Traversable [] where
  {-# INLINE traverse #-}
  traverse f xs = traverseList f xs

instance Traversable Maybe where
  traverse f m = maybe (pure Nothing) (\x -> Just <$> f x) m

instance Traversable (Either e) where
  traverse f m = either (\e -> pure (Left e)) (\x -> Right <$> f x) m

instance Traversable ((,) a) where
  traverse f (a, x) = (,) a <$> f x

for :: (Traversable t, Applicative f) => t a -> (a -> f b) -> f (t b)
{-# INLINE for #-}
for xs f = traverse f xs

forM :: (Traversable t, Monad m) => t a -> (a -> m b) -> m (t b)
{-# INLINE forM #-}
forM xs f = mapM f xs

-- | A state passed lazily from left to right.
newtype Forward s a = Forward (s -> (s, a))

-- | A state passed lazily from right to left.
newtype Backward s a = Backward (s -> (s, a))

instance Functor (Forward s) where
  fmap f (Forward run) = Forward (\s -> let (s', x) = run s in (s', f x))

instance Applicative (Forward s) where
  {-# INLINE liftA2 #-}
  pure x = Forward (\s -> (s, x))
  liftA2 f (Forward left) (Forward right) = Forward $ oneShot $ \s ->
    let (s', a) = left s
        (s'', b) = right s'
     in (s'', f a b)

instance Functor (Backward s) where
  fmap f (Backward run) = case fmap f (Forward run) of Forward mapped -> Backward mapped

instance Applicative (Backward s) where
  pure x = Backward (\s -> (s, x))
  liftA2 f (Backward left) (Backward right) =
    case liftA2 (flip f) (Forward right) (Forward left) of Forward both -> Backward both

mapAccumL, mapAccumR :: Traversable t => (s -> a -> (s, b)) -> s -> t a -> (s, t b)
{-# INLINE mapAccumL #-}
mapAccumL f start xs = case traverse (\x -> Forward (\s -> f s x)) xs of Forward run -> run start
mapAccumR f start xs = case traverse (\x -> Backward (\s -> f s x)) xs of Backward run -> run start

newtype Plain a = Plain a

instance Functor Plain where
  fmap f (Plain x) = Plain (f x)

instance Applicative Plain where
  pure = Plain
  Plain f <*> Plain x = Plain (f x)

fmapDefault :: Traversable t => (a -> b) -> t a -> t b
fmapDefault f xs = case traverse (\x -> Plain (f x)) xs of Plain ys -> ys

newtype Summary m a = Summary m

instance Functor (Summary m) where
  fmap _ (Summary m) = Summary m

instance Monoid m => Applicative (Summary m) where
  pure _ = Summary mempty
  Summary a <*> Summary b = Summary (a <> b)

foldMapDefault :: (Traversable t, Monoid m) => (a -> m) -> t a -> m
foldMapDefault f xs = case traverse (\x -> Summary (f x)) xs of Summary m -> m
