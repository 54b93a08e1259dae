import Data.Coerce
import Data.Int
f :: Int -> Int8
f = coerce
main :: IO ()
main = return ()
