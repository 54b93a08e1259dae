{-# LANGUAGE BangPatterns #-}

-- | Local mutation. src/machine/cells.h says how its state stays on one node.
--
-- An action passes along a token. Every operation on state takes it and gives it under a new name, so the optimiser can
-- neither share two operations nor reorder them. The token is the region: a byte that says whether 'runST' has ended,
-- and in the next word a count of the references made, which gives each the same number in every evaluation.
module Lazuli.ST (module Lazuli.ST, module Lazuli.Token, RealWorld) where

import Control.DeepSeq (NFData (..), rwhnf)
import Control.Monad.Fix (MonadFix (..))
import Lazuli.Base (actionShot)
import Lazuli.IO (RealWorld, onState)
import Lazuli.Monad
import Lazuli.Prim
import Lazuli.Token

newtype ST s a = ST (Token -> Step a)

-- | It is never evaluated, which would give its key.
data Cell a

foreign import prim "CellNew" cellNew :: a -> Token -> Box (Cell a)
foreign import prim "CellRead" cellRead :: Cell a -> Token -> Box a
foreign import prim "CellOpen" cellOpen :: Cell a -> Token -> a
foreign import prim "CellWrite" cellWrite :: Cell a -> a -> Token -> Box Token
foreign import prim "Touch" touch :: Token -> Box Token

-- | As in IO, a function that gives an action may take the token too.
action :: (Token -> Step a) -> ST s a
{-# INLINE action #-}
action step = ST (actionShot (\token -> step token))

perform :: ST s a -> Token -> Step a
{-# INLINE perform #-}
perform (ST step) = step

-- | Ends an operation that has read or written state.
done :: Token -> a -> Step a
{-# INLINE done #-}
done token x = case touch token of Box next -> Step next x

runST :: (forall s. ST s a) -> a
{-# INLINE runST #-}
runST m = let !region = newBytes 16 in case perform m region of
  Step token x -> writeByte token 0 1 `seq` x

stToIO :: ST RealWorld a -> IO a
{-# INLINE stToIO #-}
stToIO m = onState (\token -> perform m token)

instance Functor (ST s) where
  {-# INLINE fmap #-}
  fmap f m = m >>= \x -> pure (f x)

instance Applicative (ST s) where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE liftA2 #-}
  {-# INLINE (*>) #-}
  {-# INLINE traverseList #-}
  pure x = action (\token -> Step token x)
  mf <*> m = mf >>= \f -> fmap f m
  liftA2 f a b = a >>= \x -> fmap (f x) b
  a *> b = a >>= \_ -> b
  traverseList f xs = traverseInTurn f xs

instance Monad (ST s) where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  {-# INLINE unlessST #-}
  m >>= f = action (\token -> case perform m token of Step next x -> perform (f x) next)
  foldActions f start xs = foldActionsOnce f start xs
  isSequential _ = True
  unlessST _ use f = action (\token -> use (\at -> perform (f at)) token)

instance MonadFail (ST s) where
  fail message = action (\_ -> error message)

instance MonadFix (ST s) where
  mfix = leftOutFix

foreign import prim "LeftOut actions inside a thunk (the instance MonadFix ST); tie the knot with `let`, or an `STRef`"
  leftOutFix :: (a -> ST s a) -> ST s a

instance Semigroup a => Semigroup (ST s a) where
  (<>) = liftA2 (<>)

instance Monoid a => Monoid (ST s a) where
  mempty = pure mempty

instance Show (ST s a) where
  show _ = "<<ST action>>"

-- | Gives the new cell and its number to a function.
withNewCell :: a -> Token -> (Int -> Cell a -> b) -> Step b
{-# INLINE withNewCell #-}
withNewCell x token wrap = case touch token of
  Box region ->
    let !number = index64 region 1
        !counted = write64 region 1 (number + 1)
     in case cellNew x counted of Box cell -> let !made = wrap number cell in Step counted made

data STRef s a = STRef !Int (Cell a)

instance Eq (STRef s a) where
  STRef a _ == STRef b _ = a == b

instance NFData (STRef s a) where
  rnf = rwhnf
