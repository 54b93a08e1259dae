-- | The job's arguments.
module System.Environment (getArgs, getProgName) where

import Lazuli.IO (getArgs)

-- | A job has no executable file, and its result may not depend on where its source was.
getProgName :: IO String
getProgName = pure "Main"
