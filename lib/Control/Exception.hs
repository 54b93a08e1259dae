{-# LANGUAGE BangPatterns #-}

-- | The parts that need no catching.
module Control.Exception (evaluate, assert, Exception (displayException), ErrorCall (..), throw, throwIO) where

import Lazuli.Base (Located)
import Lazuli.IO (Outcome (..), action, stop)
import Lazuli.Prim (lazy)

evaluate :: a -> IO a
evaluate x = action (\token input -> case lazy x of !value -> lazy (Outcome token input value))

-- | It checks, as under GHC without -O.
assert :: Located => Bool -> a -> a
assert holds x = if holds then x else error "Assertion failed"

class Show e => Exception e where
  displayException :: e -> String
  displayException = show

newtype ErrorCall = ErrorCall String
  deriving (Eq, Ord)

instance Show ErrorCall where
  show (ErrorCall message) = message

instance Exception ErrorCall

instance Exception IOError

-- | Nothing can catch it, so it fails the job as 'error' does.
throw :: (Located, Exception e) => e -> a
throw problem = error (show problem)

throwIO :: (Located, Exception e) => e -> IO a
throwIO problem = stop (throw problem)
