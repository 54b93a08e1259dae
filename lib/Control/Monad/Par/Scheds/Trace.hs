-- | `Par` without its combinators.
module Control.Monad.Par.Scheds.Trace
  ( Par, runPar, runParIO, fork, IVar, new, newFull, newFull_, get, put, put_, spawn, spawn_, spawnP
  ) where

import Control.DeepSeq (NFData)
import Control.Exception (evaluate)
import qualified Control.Monad.Par.Class as Class
import Lazuli.Par
import Lazuli.Prim (Box (..))

runParIO :: Par a -> IO a
runParIO task = evaluate (runPar (fmap Box task)) >>= \(Box x) -> pure x

newFull :: NFData a => a -> Par (IVar a)
newFull = Class.newFull

put :: NFData a => IVar a -> a -> Par ()
put = Class.put

spawn :: NFData a => Par a -> Par (IVar a)
spawn = Class.spawn

spawnP :: NFData a => a -> Par (IVar a)
spawnP = Class.spawnP
