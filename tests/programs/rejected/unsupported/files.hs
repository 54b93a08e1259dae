main :: IO ()
main = writeFile "output" ""
