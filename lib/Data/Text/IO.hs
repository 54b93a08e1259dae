-- | Input and output of `Text`, as UTF-8.
module Data.Text.IO
  ( getContents, getLine, readFile, interact, putStr, putStrLn, hGetContents, hGetLine, hPutStr, hPutStrLn
  , writeFile, appendFile
  ) where

import qualified Data.ByteString.Char8 as Bytes
import Lazuli.Files (IOMode (..), writeWith)
import Lazuli.Handle (Handle)
import Lazuli.Utf8
import Prelude hiding
  ( appendFile, getContents, getLine, interact, putStr, putStrLn, readFile, writeFile
  )

decoding :: IO Bytes.ByteString -> IO Text
decoding input = input >>= maybe (fail "the input is not valid UTF-8") return . decoded

getContents, getLine :: IO Text
getContents = decoding Bytes.getContents
getLine = decoding Bytes.getLine

readFile :: FilePath -> IO Text
readFile = decoding . Bytes.readFile

interact :: (Text -> Text) -> IO ()
interact respond = getContents >>= putStr . respond

putStr, putStrLn :: Text -> IO ()
putStr = Bytes.putStr . encoded
putStrLn = Bytes.putStrLn . encoded

hGetContents, hGetLine :: Handle -> IO Text
hGetContents = decoding . Bytes.hGetContents
hGetLine = decoding . Bytes.hGetLine

hPutStr, hPutStrLn :: Handle -> Text -> IO ()
hPutStr handle = Bytes.hPutStr handle . encoded
hPutStrLn handle = Bytes.hPutStrLn handle . encoded

writeFile, appendFile :: FilePath -> Text -> IO ()
writeFile path = writeWith WriteMode path . putStr
appendFile path = writeWith AppendMode path . putStr
