-- Each function that writes a file. test_files.py compares the files with GHC's.
import qualified Data.Binary as Binary
import qualified Data.ByteString as B
import qualified Data.ByteString.Char8 as C
import qualified Data.ByteString.Lazy as L
import qualified Data.ByteString.Lazy.Char8 as LC
import qualified Data.Text as T
import qualified Data.Text.IO as T
import qualified Data.Text.Lazy as TL
import qualified Data.Text.Lazy.IO as TL
import System.IO

main :: IO ()
main = do
  writeFile "string" "one" >> appendFile "string" "two"
  B.writeFile "bytes" (B.pack [0, 255]) >> B.appendFile "bytes" (B.drop 3 (B.pack (take 9000 (cycle [253 ..]))))
  C.writeFile "chars" (C.pack "\255a") >> C.appendFile "chars" (C.pack "b")
  L.writeFile "lazy" (L.pack [1, 2]) >> L.appendFile "lazy" (L.pack [255])
  LC.writeFile "lazy-chars" (LC.pack "c") >> LC.appendFile "lazy-chars" (LC.pack "d")
  T.writeFile "text" (T.pack "e") >> T.appendFile "text" (T.pack "f")
  TL.writeFile "lazy-text" (TL.pack "g") >> TL.appendFile "lazy-text" (TL.pack "h")
  Binary.encodeFile "binary" [(-1 :: Int, True)]
  handle <- openFile "string" AppendMode
  hPrint handle (handle == handle, handle == stdout) >> hClose handle >> hClose handle
  withFile "chars" WriteMode (\file -> hPutChar file 'i')
