import Control.Exception
main :: IO ()
main = throwIO (ErrorCall "no way") >> print 1
