import Control.Exception (catch)
main :: IO ()
main = return ()
