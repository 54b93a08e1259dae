-- | Lazuli's kernels, for GHC. docs/kernels.md has their meaning.
--
-- A call runs NAME.wasm, from the current folder, through the @lazuli@ that is on the path. Set LAZULI_CACHE to a
-- folder, or each call compiles the kernel again.
module Control.Kernel (Kernel (..), run) where

import Control.Concurrent (forkIO, newEmptyMVar, putMVar, takeMVar)
import Control.Exception (IOException, bracket, evaluate, try)
import qualified Data.ByteString.Char8 as B
import System.Directory (getTemporaryDirectory, removeFile)
import System.Exit (ExitCode (..))
import System.IO
import System.IO.Unsafe (unsafePerformIO)
import System.Process

data Kernel = Kernel {name :: String, memoryMiB :: Int} deriving (Eq, Ord, Show)

run :: Kernel -> [String] -> B.ByteString -> (Int, B.ByteString)
{-# NOINLINE run #-}
run (Kernel called memory) arguments input = unsafePerformIO $ do
  request <- evaluate (B.pack (show (called, memory, arguments) ++ "\n") <> input)
  folder <- getTemporaryDirectory
  bracket (openTempFile folder "Call.hs") (removeFile . fst) $ \(path, file) -> do
    hPutStr file caller >> hClose file
    (status, output, log') <- exchange ["eval", "--kernel=" ++ called ++ "=" ++ called ++ ".wasm", path] request
    case (status, B.readInt output) of
      (ExitSuccess, Just (code, rest)) -> B.hPutStr stderr log' >> pure (code, B.drop 1 rest)
      _ -> errorWithoutStackTrace (B.unpack log')

caller :: String
caller =
  unlines
    [ "import Control.Kernel"
    , "import qualified Data.ByteString.Char8 as B"
    , "main = do"
    , "  (called, memory, arguments) <- read . B.unpack <$> B.getLine"
    , "  (code, output) <- run (Kernel called memory) arguments <$> B.getContents"
    , "  print code >> B.putStr output"
    ]

exchange :: [String] -> B.ByteString -> IO (ExitCode, B.ByteString, B.ByteString)
exchange arguments request =
  withCreateProcess (proc "lazuli" arguments) {std_in = CreatePipe, std_out = CreatePipe, std_err = CreatePipe} $
    \(Just to) (Just from) (Just errors) child -> do
      logged <- newEmptyMVar
      _ <- forkIO (B.hGetContents errors >>= putMVar logged)
      _ <- forkIO (() <$ (try (B.hPutStr to request >> hClose to) :: IO (Either IOException ())))
      output <- B.hGetContents from
      log' <- takeMVar logged
      status <- waitForProcess child
      pure (status, output, log')
