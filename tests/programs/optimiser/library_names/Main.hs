-- A program's modules and functions may have the names of the library's hidden ones.
import qualified Lazuli.Base as Own
import qualified Lazuli.Text as Own

main :: IO ()
main = do
  n <- fmap length getContents
  putStrLn (Own.oneShot (+ 1234567890123456789) n)
  print (Own.foldr 2 3 (Own.build (n + 4)), 7 Own.$ n + 2, Own.unpackString "ab")
