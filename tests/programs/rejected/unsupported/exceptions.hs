import Control.Exception (ErrorCall (..), catch)
main :: IO ()
main = return () `catch` \(ErrorCall _) -> return ()
