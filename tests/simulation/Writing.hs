-- Output, bytes and files, in turns and in rounds of sparks. One handle stays open throughout.
import Control.Monad (forM_)
import Control.Parallel.Strategies
import qualified Data.ByteString.Char8 as B
import System.IO

line :: Int -> String
line n = take 99 (cycle (show (sum [k * n `mod` 7919 | k <- [1 .. 30]]) ++ " "))

main :: IO ()
main = withFile "all/lines" WriteMode $ \handle -> forM_ [0, 100 .. 17400] $ \n -> do
  let lines' = parMap rdeepseq line [n .. n + 99]
  forM_ lines' $ \text -> hPutStrLn handle text >> B.putStr (B.pack (take 3 text ++ "\255"))
  appendFile ("part" ++ show (n `mod` 700)) (unlines lines')
  B.writeFile "last" (B.pack ('\255' : head lines'))
