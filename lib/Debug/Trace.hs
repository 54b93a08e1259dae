-- | Messages for the job's log. One may appear several times, or not at all, as its value is computed.
module Debug.Trace
  ( trace, traceId, traceShow, traceShowId, traceM, traceShowM, traceIO
  , traceEvent, traceEventIO, traceMarker, traceMarkerIO
  ) where

import Lazuli.IO (output)
import Lazuli.Log
import Lazuli.Prim (lazy)

trace :: String -> a -> a
{-# NOINLINE trace #-}
trace message x = logString (message ++ "\n") 0 `seq` lazy x

traceId :: String -> String
traceId message = trace message message

traceShow :: Show a => a -> b -> b
traceShow x = trace (show x)

traceShowId :: Show a => a -> a
traceShowId x = trace (show x) x

traceM :: Applicative f => String -> f ()
traceM message = trace message (pure ())

traceShowM :: (Show a, Applicative f) => a -> f ()
traceShowM x = traceM (show x)

traceIO :: String -> IO ()
traceIO message = output (logString (message ++ "\n"))

-- | These do nothing, as under GHC without an event log.
traceEvent, traceMarker :: String -> a -> a
traceEvent _ x = x
traceMarker _ x = x

traceEventIO, traceMarkerIO :: String -> IO ()
traceEventIO _ = pure ()
traceMarkerIO _ = pure ()
