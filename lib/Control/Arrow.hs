-- | Combinators for functions on pairs and choices.
module Control.Arrow
  ( Arrow (..), ArrowChoice (..), Kleisli (..), returnA, (>>>), (<<<), (^>>), (>>^), (<<^), (^<<)
  ) where

import Control.Applicative (Alternative (..))
import Control.Category ((<<<), (>>>))
import qualified Control.Category as Category
import Control.Monad (MonadPlus (..), (>=>))

infixr 3 ***, &&&
infixr 2 +++, |||
infixr 1 ^>>, >>^, ^<<, <<^

class Category.Category a => Arrow a where
  arr :: (b -> c) -> a b c
  first :: a b c -> a (b, d) (c, d)
  second :: a b c -> a (d, b) (d, c)
  (***) :: a b c -> a b' c' -> a (b, b') (c, c')
  (&&&) :: a b c -> a b c' -> a b (c, c')

  first f = f *** Category.id
  second g = Category.id *** g
  f *** g = first f >>> arr swapped >>> first g >>> arr swapped
  f &&& g = arr (\x -> (x, x)) >>> f *** g

class Arrow a => ArrowChoice a where
  left :: a b c -> a (Either b d) (Either c d)
  right :: a b c -> a (Either d b) (Either d c)
  (+++) :: a b c -> a b' c' -> a (Either b b') (Either c c')
  (|||) :: a b d -> a c d -> a (Either b c) d

  left f = f +++ Category.id
  right g = Category.id +++ g
  f +++ g = left f >>> arr mirrored >>> left g >>> arr mirrored
  f ||| g = f +++ g >>> arr (either id id)

swapped :: (a, b) -> (b, a)
swapped ~(a, b) = (b, a)

mirrored :: Either a b -> Either b a
mirrored = either Right Left

newtype Kleisli m a b = Kleisli {runKleisli :: a -> m b}

instance Arrow (->) where
  arr f = f
  (***) f g ~(a, b) = (f a, g b)
  f &&& g = \x -> (f x, g x)

instance ArrowChoice (->) where
  f +++ g = either (Left . f) (Right . g)
  (|||) = either

instance Functor m => Functor (Kleisli m a) where
  fmap f (Kleisli g) = Kleisli (fmap f . g)

instance Applicative m => Applicative (Kleisli m a) where
  pure x = Kleisli (\_ -> pure x)
  Kleisli f <*> Kleisli g = Kleisli (\a -> f a <*> g a)
  Kleisli f *> Kleisli g = Kleisli (\a -> f a *> g a)
  Kleisli f <* Kleisli g = Kleisli (\a -> f a <* g a)

instance Monad m => Monad (Kleisli m a) where
  Kleisli f >>= next = Kleisli (\a -> f a >>= \x -> runKleisli (next x) a)

instance Alternative m => Alternative (Kleisli m a) where
  empty = Kleisli (const empty)
  Kleisli f <|> Kleisli g = Kleisli (\a -> f a <|> g a)

instance MonadPlus m => MonadPlus (Kleisli m a) where
  mzero = Kleisli (const mzero)
  mplus (Kleisli f) (Kleisli g) = Kleisli (\a -> mplus (f a) (g a))

instance Monad m => Category.Category (Kleisli m) where
  id = Kleisli pure
  Kleisli f . Kleisli g = Kleisli (g >=> f)

instance Monad m => Arrow (Kleisli m) where
  arr f = Kleisli (pure . f)
  first (Kleisli f) = Kleisli (\ ~(b, d) -> f b >>= \c -> pure (c, d))
  second (Kleisli f) = Kleisli (\ ~(d, b) -> f b >>= \c -> pure (d, c))

instance Monad m => ArrowChoice (Kleisli m) where
  f +++ g = (f >>> arr Left) ||| (g >>> arr Right)
  Kleisli f ||| Kleisli g = Kleisli (either f g)

returnA :: Arrow a => a b b
returnA = arr id

(^>>) :: Arrow a => (b -> c) -> a c d -> a b d
f ^>> a = arr f >>> a

(>>^) :: Arrow a => a b c -> (c -> d) -> a b d
a >>^ f = a >>> arr f

(<<^) :: Arrow a => a c d -> (b -> c) -> a b d
a <<^ f = a <<< arr f

(^<<) :: Arrow a => (c -> d) -> a b c -> a b d
f ^<< a = arr f <<< a
