import qualified Data.Text as Text
import qualified Data.Text.IO as Text
import System.IO

main :: IO ()
main = do
  getLine >>= print
  hSetBinaryMode stdin True
  getChar >>= print
  getLine >>= print
  Text.getLine >>= print
  hSetEncoding stdin utf8
  getLine >>= print
  hSetEncoding stdin char8
  getContents >>= print
  hSetBinaryMode stdout True
  putStr "P5\n" >> putChar '\195' >> putStrLn "\169 \321" >> Text.putStrLn (Text.pack "\195\169")
  hSetBinaryMode stdout False
  putStrLn "\233" >> print char8
