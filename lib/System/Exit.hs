-- | Ending early. Success saves the output so far, and any failure fails the job.
module System.Exit (ExitCode (..), exitWith, exitSuccess, exitFailure, die) where

import Control.DeepSeq (NFData (..))
import Lazuli.IO (output, stop)
import Lazuli.Prim (exit)

data ExitCode = ExitSuccess | ExitFailure Int
  deriving (Eq, Ord, Show, Read)

instance NFData ExitCode where
  rnf ExitSuccess = ()
  rnf (ExitFailure code) = rnf code

exitWith :: ExitCode -> IO a
exitWith ExitSuccess = exitSuccess
exitWith (ExitFailure code) = failWith (exited code)

-- | The optimiser must believe that it returns. Otherwise it might evaluate early what only the other branch needs.
exitSuccess :: IO a
{-# NOINLINE exitSuccess #-}
exitSuccess = undefined <$ output exit

exitFailure :: IO a
exitFailure = exitWith (ExitFailure 1)

die :: String -> IO a
die message = failWith (message ++ "\n" ++ exited 1)

exited :: Int -> String
exited code = "the program exited with code " ++ show code

failWith :: String -> IO a
failWith message = stop (errorWithoutStackTrace message)
