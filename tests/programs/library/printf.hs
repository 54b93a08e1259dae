import Numeric.Natural
import System.IO (stdout)
import Text.Printf

main :: IO ()
main = do
  sequence_
    [ putStrLn (unwords ['[' : printf ('%' : flags ++ [verb]) n ++ "]" | verb <- "duxXobv", n <- [0, 42, -42 :: Int]])
    | flags <- ["", "6", "-6", "06", "+", " ", "+06", "#", "#08", ".4", "8.4", "08.4", ".0", "l"]
    ]
  sequence_
    [ putStrLn (unwords ['[' : printf ('%' : flags ++ [verb]) x ++ "]" | verb <- "fFeEgv", x <- doubles])
    | flags <- ["", ".2", "10.3", "-10.1", "010.2", "+.0", "#.0", " ."]
    ]
  printf "%s|%5s|%-5s|%.2s|%c|%3c|%d|%%|%v %v\n" "abc" "abc" "abc" "abc" 'x' 'y' 'z' 'a' "b"
  printf "%*d|%-*d|%*d|%.*f\n" (5 :: Int) (1 :: Int) (4 :: Int) (2 :: Int) (-3 :: Int) (7 :: Int) (1 :: Int) (pi :: Float)
  hPrintf stdout "%d %x %d %c\n" (2 ^ 70 :: Integer) (255 :: Word) (3 :: Natural) (65 :: Int)
  mapM_ (printf "%d,") [1, 2 :: Int]
  printf "\n" >>= print
  print (toChar (fromChar 'a' :: Char))
  where
    doubles = [0, 0.05, 2.5, -1234.5678, 1e7, 1 / 0] :: [Double]
