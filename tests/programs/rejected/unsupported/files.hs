import System.IO

main :: IO ()
main = withFile "input" ReadMode hClose
