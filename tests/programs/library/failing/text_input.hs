import qualified Data.Text.IO as T

main = T.getContents >>= print
