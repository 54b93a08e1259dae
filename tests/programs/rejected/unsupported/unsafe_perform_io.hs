import System.IO.Unsafe (unsafePerformIO)
main :: IO ()
main = print (unsafePerformIO getLine)
