-- | Input and output of lazy `Text`. Input is read whole.
module Data.Text.Lazy.IO (getContents, getLine, readFile, interact, putStr, putStrLn) where

import qualified Data.Text.IO as Strict
import Data.Text.Lazy (Text, fromStrict, toChunks)
import Prelude hiding (getContents, getLine, interact, putStr, putStrLn, readFile)

getContents, getLine :: IO Text
getContents = fromStrict <$> Strict.getContents
getLine = fromStrict <$> Strict.getLine

readFile :: FilePath -> IO Text
readFile path = fromStrict <$> Strict.readFile path

interact :: (Text -> Text) -> IO ()
interact respond = getContents >>= putStr . respond

putStr, putStrLn :: Text -> IO ()
putStr = mapM_ Strict.putStr . toChunks
putStrLn text = putStr text >> putChar '\n'
