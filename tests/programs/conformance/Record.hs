-- For GHC alone: finds how much of each result is defined.
module Record (record) where

import Control.Exception
import Probe
import System.Timeout (timeout)

record :: String -> [String] -> IO ()
record label results = do
  lengths <- mapM (fmap (toEnum . (fromEnum '0' +)) . defined 0) results
  putStrLn (label ++ "\t" ++ lengths ++ "\t" ++ show (digest (seen lengths results)))

defined :: Int -> String -> IO Int
defined 42 _ = pure 42
defined count text = do
  next <- try (timeout 300000 (evaluate (case text of c : _ -> c `seq` text; [] -> [])))
  case next :: Either SomeException (Maybe String) of
    Right (Just (_ : rest)) -> defined (count + 1) rest
    Right (Just []) -> pure (count + 1)
    _ -> pure count
