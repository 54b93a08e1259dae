import Control.Exception (assert, evaluate)
import Control.Monad
import Debug.Trace
import System.Environment (getProgName)
import System.Exit
import System.IO

main :: IO ()
main = do
  hSetBuffering stdout NoBuffering
  hSetBuffering stdin (BlockBuffering (Just 8))
  hSetEncoding stdout utf8
  hSetEcho stdin False
  print (stdin, stdout, stderr, utf8, LineBuffering, stdout == stderr)
  name <- getProgName
  traceIO name
  hPutStrLn stderr "no part of the result"
  hIsEOF stdin >>= hPrint stdout
  hGetChar stdin >>= hPutChar stdout
  getChar >>= putChar
  hGetLine stdin >>= hPutStrLn stdout
  n <- readLn :: IO Int
  m <- getLine >>= readIO :: IO Int
  evaluate (assert (n < m) (n + m)) >>= print
  let echo = isEOF >>= \ended -> unless ended (getLine >>= hPutStr stdout . (++ "|") >> echo)
  echo
  hGetContents stdin >>= putStrLn
  hFlush stdout
  hClose stderr
  print (map show [ExitSuccess, ExitFailure 3])
  when (n < 0) $ getContents >>= putStr >> interact id >> readFile "unused" >>= die >> exitFailure
  when (n == 0) $ exitWith (ExitFailure 2)
  when (n > 0) $ putStr "ends here" >> exitSuccess
  print (1 `div` (n - n))
