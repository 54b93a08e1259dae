{-# LANGUAGE BangPatterns #-}

-- | The parts that need no catching.
module Control.Exception (evaluate, assert) where

import Lazuli.IO (Outcome (..), action)
import Lazuli.Prim (lazy)

evaluate :: a -> IO a
evaluate x = action (\token input -> case lazy x of !value -> lazy (Outcome token input value))

-- | It checks, as under GHC without -O.
assert :: Bool -> a -> a
assert holds x = if holds then x else error "Assertion failed"
