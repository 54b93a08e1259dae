-- | The standard handles, attached files, and files of the result. Whatever sets buffering or echo does nothing.
module System.IO
  ( IO, FilePath, Handle, stdin, stdout, stderr
    -- * Output
  , putChar, putStr, putStrLn, print, hPutChar, hPutStr, hPutStrLn, hPrint
    -- * Input
  , getChar, getLine, getContents, interact, readIO, readLn, isEOF, readFile
  , hGetChar, hGetLine, hGetContents, hIsEOF
    -- * Files
  , IOMode (..), writeFile, appendFile, openFile, withFile, openBinaryFile, withBinaryFile
    -- * Settings
  , BufferMode (..), hSetBuffering, hFlush, hClose, hSetEcho, TextEncoding, utf8, char8, hSetEncoding, hSetBinaryMode
  ) where

import Data.IORef
import Lazuli.Files (IOMode (..), close, open)
import Lazuli.Handle
import Lazuli.IO
import Lazuli.Log
import Lazuli.Prim (fileChunk, inputChunk)

data BufferMode = NoBuffering | LineBuffering | BlockBuffering (Maybe Int)
  deriving (Eq, Ord, Show, Read)

data TextEncoding = Utf8 | Char8

instance Show TextEncoding where
  show Utf8 = "UTF-8"
  show Char8 = "ISO-8859-1"

stdin, stdout, stderr :: Handle
stdin = Stdin inputChunk
stdout = Stdout
stderr = Stderr

hPutChar :: Handle -> Char -> IO ()
hPutChar handle c = hPutStr handle [c]

hPutStr, hPutStrLn :: Handle -> String -> IO ()
hPutStr handle text = writing (putStr text) (output (logString text)) handle
hPutStrLn handle text = writing (putStrLn text) (output (logString (text ++ "\n"))) handle

hPrint :: Show a => Handle -> a -> IO ()
hPrint handle x = hPutStrLn handle (show x)

hGetChar :: Handle -> IO Char
hGetChar = reading charFrom

hGetLine, hGetContents :: Handle -> IO String
hGetLine = reading lineFrom
hGetContents = reading contentsFrom

hIsEOF :: Handle -> IO Bool
hIsEOF = reading isEndOf

hSetBuffering :: Handle -> BufferMode -> IO ()
hSetBuffering _ _ = pure ()

hFlush, hClose :: Handle -> IO ()
hFlush _ = pure ()
hClose (Written file _) = close file
hClose (Attached _ place _) = writeIORef place Taken
hClose _ = pure ()

openFile, openBinaryFile :: FilePath -> IOMode -> IO Handle
openFile path ReadMode = do
  first <- fileChunks path
  Attached path <$> (newIORef $! Undecoded first (fileChunk first) 0) <*> newIORef False
openFile path mode = Written <$> open path mode <*> newIORef False
openBinaryFile path mode = openFile path mode >>= \handle -> handle <$ hSetBinaryMode handle True

withFile, withBinaryFile :: FilePath -> IOMode -> (Handle -> IO r) -> IO r
withFile path mode use = openFile path mode >>= \handle -> use handle <* hClose handle
withBinaryFile path mode use = openBinaryFile path mode >>= \handle -> use handle <* hClose handle

hSetEcho :: Handle -> Bool -> IO ()
hSetEcho _ _ = pure ()

utf8, char8 :: TextEncoding
utf8 = Utf8
char8 = Char8

hSetEncoding :: Handle -> TextEncoding -> IO ()
hSetEncoding handle Utf8 = hSetBinaryMode handle False
hSetEncoding handle Char8 = hSetBinaryMode handle True

hSetBinaryMode :: Handle -> Bool -> IO ()
hSetBinaryMode handle@(Stdin _) isOn = do
  place <- swapInput Taken
  _ <- swapInput place
  isBinary Reading >>= checkChange handle place isOn
  setBinary Reading isOn
hSetBinaryMode Stdout isOn = setBinary Writing isOn
hSetBinaryMode Stderr _ = pure ()
hSetBinaryMode (Written _ mode) isOn = writeIORef mode isOn
hSetBinaryMode handle@(Attached _ place mode) isOn = do
  input <- readIORef place
  readIORef mode >>= checkChange handle input isOn
  writeIORef mode isOn

-- | Under GHC the change would apply to whatever part of the contents had not been evaluated yet.
checkChange :: Handle -> Input -> Bool -> Bool -> IO ()
checkChange handle Taken new old
  | new /= old = fail ("the encoding of " ++ show handle ++ " cannot change after hGetContents or hClose: set it first")
checkChange _ _ _ _ = pure ()
