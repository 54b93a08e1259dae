import System.IO

main :: IO ()
main = withFile "input" ReadWriteMode hClose
