{-# LANGUAGE BangPatterns #-}

-- | The parts that need no catching. A program that uses `catch`, `try` or `fromException` is refused.
module Control.Exception
  ( evaluate, assert, Exception (toException, fromException, displayException), SomeException (..), ErrorCall (..)
  , ArithException (..), throw, throwIO, catch, try
  ) where

import Lazuli.Base (Located)
import Lazuli.IO (Outcome (..), action, stop)
import Lazuli.Prim (lazy)
import Lazuli.Stack (HasCallStack)
import System.Exit (ExitCode, exitWith)

evaluate :: a -> IO a
evaluate x = action (\token input state -> case lazy x of !value -> lazy (Outcome token input state value))

-- | It checks, as under GHC without -O.
assert :: (Located, HasCallStack) => Bool -> a -> a
assert holds x = if holds then x else error "Assertion failed"

-- | The last method is hidden from programs.
class Show e => Exception e where
  toException :: e -> SomeException
  toException = SomeException

  fromException :: SomeException -> Maybe e

  displayException :: e -> String
  displayException = show

  -- | 'throwIO'.
  raise :: Located => e -> IO a
  raise problem = stop (throw problem)

data SomeException = forall e. Exception e => SomeException e

instance Show SomeException where
  showsPrec precedence (SomeException problem) = showsPrec precedence problem

instance Exception SomeException where
  toException = id
  displayException (SomeException problem) = displayException problem
  raise (SomeException problem) = raise problem

foreign import prim "LeftOut catching exceptions (`catch`); use `Either` or `ExceptT`"
  catch :: Exception e => IO a -> (e -> IO a) -> IO a

foreign import prim "LeftOut catching exceptions (`try`); use `Either` or `ExceptT`"
  try :: Exception e => IO a -> IO (Either e a)

newtype ErrorCall = ErrorCall String
  deriving (Eq, Ord)

instance Show ErrorCall where
  show (ErrorCall message) = message

instance Exception ErrorCall

data ArithException = Overflow | Underflow | LossOfPrecision | DivideByZero | Denormal | RatioZeroDenominator
  deriving (Eq, Ord)

instance Show ArithException where
  show problem = case problem of
    Overflow -> "arithmetic overflow"
    Underflow -> "arithmetic underflow"
    LossOfPrecision -> "loss of precision"
    DivideByZero -> "divide by zero"
    Denormal -> "denormal"
    RatioZeroDenominator -> "Ratio has zero denominator"

instance Exception ArithException

instance Exception IOError

-- | Only an action can end the job well. How much output comes before a pure 'throw' is the optimiser's choice.
instance Exception ExitCode where
  raise = exitWith

-- | Nothing can catch it, so it fails the job as 'error' does.
throw :: (Located, Exception e) => e -> a
throw problem = error (show problem)

throwIO :: (Located, Exception e) => e -> IO a
throwIO problem = raise problem
