-- | Input and output of `Text`, as UTF-8.
module Data.Text.IO
  ( getContents, getLine, readFile, interact, putStr, putStrLn, hGetContents, hGetLine, hPutStr, hPutStrLn
  , writeFile, appendFile
  ) where

import qualified Data.ByteString.Char8 as Bytes
import Data.Text (pack, unpack)
import Lazuli.ByteString (rawContents, rawLine)
import Lazuli.Files (IOMode (..), writeWith)
import Lazuli.Handle (Handle, reading, writing)
import Lazuli.IO (Direction (..), isBinary)
import Lazuli.Utf8 (Text, decoded, encoded)
import qualified Prelude
import Prelude hiding
  ( appendFile, getContents, getLine, interact, putStr, putStrLn, readFile, writeFile
  )

decoding :: IO Bytes.ByteString -> IO Text
decoding input = input >>= maybe (fail "the input is not valid UTF-8") return . decoded

ofInput :: IO Bytes.ByteString -> IO Text
ofInput input = isBinary Reading >>= \binary -> if binary then pack . Bytes.unpack <$> input else decoding input

getContents, getLine :: IO Text
getContents = ofInput Bytes.getContents
getLine = ofInput Bytes.getLine

readFile :: FilePath -> IO Text
readFile = decoding . Bytes.readFile

interact :: (Text -> Text) -> IO ()
interact respond = getContents >>= putStr . respond

putStr, putStrLn :: Text -> IO ()
putStr text = isBinary Writing >>= \binary -> if binary then Prelude.putStr (unpack text) else Bytes.putStr (encoded text)
putStrLn text = putStr text >> putChar '\n'

hGetContents, hGetLine :: Handle -> IO Text
hGetContents = reading (ofInput . rawContents)
hGetLine = reading (ofInput . rawLine)

hPutStr, hPutStrLn :: Handle -> Text -> IO ()
hPutStr handle text = writing (putStr text) (Bytes.hPutStr handle (encoded text)) handle
hPutStrLn handle text = writing (putStrLn text) (Bytes.hPutStrLn handle (encoded text)) handle

writeFile, appendFile :: FilePath -> Text -> IO ()
writeFile path = writeWith WriteMode path . putStr
appendFile path = writeWith AppendMode path . putStr
