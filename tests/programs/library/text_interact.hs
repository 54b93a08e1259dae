import qualified Data.Text as T
import qualified Data.Text.IO as T
import System.Environment (getArgs)

mirrored :: T.Text -> T.Text
mirrored = T.unlines . map (T.unwords . reverse . T.words) . T.lines

main :: IO ()
main = getArgs >>= \arguments -> case arguments of
  [] -> T.interact mirrored
  ["-"] -> T.getContents >>= T.putStr . mirrored
  paths -> mapM T.readFile paths >>= mapM_ (T.putStr . mirrored)
