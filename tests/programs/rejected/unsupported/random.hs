import System.Random
main :: IO ()
main = newStdGen >>= print
