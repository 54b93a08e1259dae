{-# LANGUAGE NoImplicitPrelude #-}

-- | The classes from Semigroup to MonadPlus, with their instances for the basic types.
module Lazuli.Monad where

import Lazuli.Base
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim (Bool (..), Int)
import Lazuli.Real
import Lazuli.Text (error)
import Lazuli.Token

infixr 6 <>
infixr 5 :|
infixl 4 <$>, <$, <*>, <*, *>
infixl 3 <|>
infixl 1 >>, >>=
infixr 1 =<<

data NonEmpty a = a :| [a]

class Semigroup a where
  (<>) :: a -> a -> a
  sconcat :: NonEmpty a -> a
  stimes :: Integral b => b -> a -> a

  sconcat (x :| xs) = foldr1 (<>) (x : xs)
  stimes n x = stimesIdempotent n (bySquaring (<>) x n)

class Semigroup a => Monoid a where
  mempty :: a
  mappend :: a -> a -> a
  mconcat :: [a] -> a

  {-# INLINE mconcat #-}
  mappend = (<>)
  mconcat xs = foldr mappend mempty xs

stimesIdempotent :: Integral b => b -> a -> a
stimesIdempotent n x = if n > 0 then x else error "stimes: positive multiplier expected"

stimesMonoid, stimesIdempotentMonoid :: (Integral b, Monoid a) => b -> a -> a
stimesMonoid n x = stimesIdempotentMonoid n (bySquaring mappend x n)
stimesIdempotentMonoid n x = if n == 0 then mempty else stimesIdempotent n x

class Functor f where
  fmap :: (a -> b) -> f a -> f b
  (<$) :: a -> f b -> f a
  x <$ m = fmap (const x) m

-- | The last method is hidden from programs.
class Functor f => Applicative f where
  pure :: a -> f a
  (<*>) :: f (a -> b) -> f a -> f b
  liftA2 :: (a -> b -> c) -> f a -> f b -> f c
  (*>) :: f a -> f b -> f b
  (<*) :: f a -> f b -> f a

  -- | 'traverse' over a list.
  traverseList :: (a -> f b) -> [a] -> f [b]

  {-# INLINE traverseList #-}
  traverseList f xs = foldr (\x rest -> liftA2 (:) (f x) rest) (pure []) xs
  f <*> a = liftA2 id f a
  liftA2 f a b = fmap f a <*> b
  a *> b = (id <$ a) <*> b
  a <* b = liftA2 const a b

-- | The last three methods are hidden from programs.
class Applicative m => Monad m where
  (>>=) :: m a -> (a -> m b) -> m b
  (>>) :: m a -> m b -> m b
  return :: a -> m a

  -- | 'foldM' over a list.
  foldActions :: (b -> a -> m b) -> b -> [a] -> m b

  -- | Whether this is IO or ST, perhaps under another name. The argument is not evaluated.
  isSequential :: m a -> Bool

  -- | The first argument, unless this is ST. There the second is given the steps of the third.
  unlessST :: m b -> ((Int -> Token -> Step a) -> Token -> Step b) -> (Int -> m a) -> m b

  {-# INLINE unlessST #-}
  {-# INLINE (>>) #-}
  {-# INLINE foldActions #-}
  a >> b = a >>= \_ -> b
  return = pure
  isSequential _ = False
  unlessST other _ _ = other
  foldActions f start list = go start list
    where
      go acc [] = return acc
      go acc (x : xs) = f acc x >>= \new -> go new xs

-- | 'foldActions' for a monad that continues at most once, where fusing with the list repeats no work.
foldActionsOnce :: Monad m => (b -> a -> m b) -> b -> [a] -> m b
{-# INLINE foldActionsOnce #-}
foldActionsOnce f start xs = foldr (\x next -> oneShot (\acc -> f acc x >>= next)) (\acc -> return acc) xs start

-- | 'traverseList' for a monad whose steps each end before the next begins, and run once. The results wait in the heap,
-- and not on the stack, from where they could not leave a full node.
traverseInTurn :: Monad m => (a -> m b) -> [a] -> m [b]
{-# INLINE traverseInTurn #-}
traverseInTurn f xs = foldActions (\done x -> f x >>= \y -> return (y : done)) [] xs >>= \done -> return $! reverse done

class Monad m => MonadFail m where
  fail :: String -> m a

class Applicative f => Alternative f where
  empty :: f a
  (<|>) :: f a -> f a -> f a
  some, many :: f a -> f [a]

  some one = let more = liftA2 (:) one (more <|> pure []) in more
  many one = let rest = liftA2 (:) one rest <|> pure [] in rest

class (Alternative m, Monad m) => MonadPlus m where
  mzero :: m a
  mplus :: m a -> m a -> m a
  mzero = empty
  mplus = (<|>)

(<$>) :: Functor f => (a -> b) -> f a -> f b
{-# INLINE (<$>) #-}
f <$> m = fmap f m

(=<<) :: Monad m => (a -> m b) -> m a -> m b
{-# INLINE (=<<) #-}
f =<< m = m >>= f

-- Lists

instance Semigroup [a] where
  {-# INLINE (<>) #-}
  xs <> ys = xs ++ ys
  stimes n xs = stimesIdempotentMonoid n (xs ++ stimes (n - 1) xs)

instance Monoid [a] where
  {-# INLINE mconcat #-}
  mempty = []
  mconcat xss = concat xss

instance Functor [] where
  {-# INLINE fmap #-}
  fmap f xs = map f xs

instance Applicative [] where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  pure x = build (\cons nil -> cons x nil)
  fs <*> xs = concatMap (\f -> map f xs) fs
  liftA2 f xs ys = concatMap (\x -> map (f x) ys) xs
  xs *> ys = concatMap (\_ -> ys) xs

instance Monad [] where
  {-# INLINE (>>=) #-}
  {-# INLINE return #-}
  xs >>= f = concatMap f xs
  return x = pure x

instance MonadFail [] where
  fail _ = []

instance Alternative [] where
  {-# INLINE (<|>) #-}
  empty = []
  xs <|> ys = xs ++ ys

instance MonadPlus []

-- Maybe

instance Semigroup a => Semigroup (Maybe a) where
  Nothing <> b = b
  a <> Nothing = a
  Just a <> Just b = Just (a <> b)
  stimes n a = if n == 0 then Nothing else fmap (stimesIdempotent n . stimes n) a

instance Semigroup a => Monoid (Maybe a) where
  mempty = Nothing

instance Functor Maybe where
  {-# INLINE fmap #-}
  fmap f m = maybe Nothing (\x -> Just (f x)) m

instance Applicative Maybe where
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  pure = Just
  mf <*> m = maybe Nothing (\f -> fmap f m) mf
  liftA2 f ma mb = maybe Nothing (\a -> fmap (f a) mb) ma
  a *> b = maybe Nothing (\_ -> b) a

instance Monad Maybe where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  m >>= f = maybe Nothing f m
  foldActions f start xs = foldActionsOnce f start xs

instance MonadFail Maybe where
  fail _ = Nothing

instance Alternative Maybe where
  empty = Nothing
  Nothing <|> b = b
  a <|> _ = a

instance MonadPlus Maybe

-- Either

instance Semigroup (Either e a) where
  Left _ <> b = b
  a <> _ = a
  stimes = stimesIdempotent

instance Functor (Either e) where
  {-# INLINE fmap #-}
  fmap f m = either Left (\x -> Right (f x)) m

instance Applicative (Either e) where
  {-# INLINE (<*>) #-}
  pure = Right
  mf <*> m = either Left (\f -> fmap f m) mf
  a *> b = either Left (\_ -> b) a

instance Monad (Either e) where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  m >>= f = either Left f m
  foldActions f start xs = foldActionsOnce f start xs

-- Functions

instance Semigroup b => Semigroup (a -> b) where
  f <> g = \x -> f x <> g x
  stimes n f = \x -> stimes n (f x)

instance Monoid b => Monoid (a -> b) where
  mempty _ = mempty

instance Functor ((->) r) where
  fmap = (.)

instance Applicative ((->) r) where
  pure = const
  f <*> g = \r -> f r (g r)

instance Monad ((->) r) where
  f >>= k = \r -> k (f r) r

-- Orderings, unit and tuples

instance Semigroup Ordering where
  (<>) = thenCompare
  stimes = stimesIdempotentMonoid

instance Monoid Ordering where
  mempty = EQ

instance Semigroup () where
  _ <> _ = ()
  stimes _ _ = ()

instance Monoid () where
  mempty = ()
  mconcat _ = ()

instance (Semigroup a, Semigroup b) => Semigroup (a, b) where
  (a, b) <> (a', b') = (a <> a', b <> b')
  stimes n (a, b) = (stimes n a, stimes n b)

instance (Monoid a, Monoid b) => Monoid (a, b) where
  mempty = (mempty, mempty)

instance (Semigroup a, Semigroup b, Semigroup c) => Semigroup (a, b, c) where
  (a, b, c) <> (a', b', c') = (a <> a', b <> b', c <> c')
  stimes n (a, b, c) = (stimes n a, stimes n b, stimes n c)

instance (Monoid a, Monoid b, Monoid c) => Monoid (a, b, c) where
  mempty = (mempty, mempty, mempty)

instance (Semigroup a, Semigroup b, Semigroup c, Semigroup d) => Semigroup (a, b, c, d) where
  (a, b, c, d) <> (a', b', c', d') = (a <> a', b <> b', c <> c', d <> d')
  stimes n (a, b, c, d) = (stimes n a, stimes n b, stimes n c, stimes n d)

instance (Monoid a, Monoid b, Monoid c, Monoid d) => Monoid (a, b, c, d) where
  mempty = (mempty, mempty, mempty, mempty)

instance (Semigroup a, Semigroup b, Semigroup c, Semigroup d, Semigroup e) => Semigroup (a, b, c, d, e) where
  (a, b, c, d, e) <> (a', b', c', d', e') = (a <> a', b <> b', c <> c', d <> d', e <> e')
  stimes n (a, b, c, d, e) = (stimes n a, stimes n b, stimes n c, stimes n d, stimes n e)

instance (Monoid a, Monoid b, Monoid c, Monoid d, Monoid e) => Monoid (a, b, c, d, e) where
  mempty = (mempty, mempty, mempty, mempty, mempty)

instance Functor ((,) a) where
  fmap f (a, x) = (a, f x)

instance Monoid a => Applicative ((,) a) where
  pure x = (mempty, x)
  (a, f) <*> (b, x) = (a <> b, f x)

instance Monoid a => Monad ((,) a) where
  (a, x) >>= f = case f x of (b, y) -> (a <> b, y)

instance Functor ((,,) a b) where
  fmap f (a, b, x) = (a, b, f x)

instance (Monoid a, Monoid b) => Applicative ((,,) a b) where
  pure x = (mempty, mempty, x)
  (a, b, f) <*> (a', b', x) = (a <> a', b <> b', f x)

instance (Monoid a, Monoid b) => Monad ((,,) a b) where
  (a, b, x) >>= f = case f x of (a', b', y) -> (a <> a', b <> b', y)

instance Functor ((,,,) a b c) where
  fmap f (a, b, c, x) = (a, b, c, f x)

instance (Monoid a, Monoid b, Monoid c) => Applicative ((,,,) a b c) where
  pure x = (mempty, mempty, mempty, x)
  (a, b, c, f) <*> (a', b', c', x) = (a <> a', b <> b', c <> c', f x)

instance (Monoid a, Monoid b, Monoid c) => Monad ((,,,) a b c) where
  (a, b, c, x) >>= f = case f x of (a', b', c', y) -> (a <> a', b <> b', c <> c', y)
