-- | The job's log, which is no part of its result.
module Lazuli.Log (logString) where

import Lazuli.Prim (emitLog)
import Lazuli.Text (packString)

-- | In pieces, since the text may be endless. A short line is one piece, so that two do not mix.
logString :: String -> Int -> Int
{-# NOINLINE logString #-}
logString text token = case splitAt 1024 text of
  (piece, []) -> emitLog (packString piece) token
  (piece, rest) -> logString rest $! emitLog (packString piece) token
