-- | Input and output of lazy `Text`. Input is read only as far as it is demanded.
module Data.Text.Lazy.IO
  (getContents, getLine, readFile, interact, putStr, putStrLn, hPutStr, hPutStrLn, writeFile, appendFile) where

import qualified Data.ByteString as Bytes
import qualified Data.ByteString.Lazy as Lazy
import qualified Data.Text.IO as Strict
import Data.Text.Lazy (Text, fromChunks, fromStrict, pack, toChunks)
import Lazuli.Files (IOMode (..), writeWith)
import Lazuli.Handle (Handle)
import Lazuli.IO (Direction (..), isBinary)
import Lazuli.Utf8 (decodedPrefix)
import qualified Prelude
import Prelude hiding
  ( appendFile, getContents, getLine, interact, putStr, putStrLn, readFile, writeFile
  )

-- | A chunk may end within a character, which takes at most four bytes.
decode :: Lazy.ByteString -> Text
decode = fromChunks . go Bytes.empty . Lazy.toChunks
  where
    go left [] | Bytes.null left = []
    go left (chunk : later) | Bytes.length left < 4, (text, rest) <- decodedPrefix (left <> chunk) = text : go rest later
    go _ _ = error "the input is not valid UTF-8"

getContents, getLine :: IO Text
getContents = isBinary Reading >>= \binary -> if binary then pack <$> Prelude.getContents else decode <$> Lazy.getContents
getLine = fromStrict <$> Strict.getLine

readFile :: FilePath -> IO Text
readFile path = decode <$> Lazy.readFile path

interact :: (Text -> Text) -> IO ()
interact respond = getContents >>= putStr . respond

putStr, putStrLn :: Text -> IO ()
putStr = mapM_ Strict.putStr . toChunks
putStrLn text = putStr text >> putChar '\n'

hPutStr, hPutStrLn :: Handle -> Text -> IO ()
hPutStr handle = mapM_ (Strict.hPutStr handle) . toChunks
hPutStrLn handle text = hPutStr handle (text <> pack "\n")

writeFile, appendFile :: FilePath -> Text -> IO ()
writeFile path = writeWith WriteMode path . putStr
appendFile path = writeWith AppendMode path . putStr
