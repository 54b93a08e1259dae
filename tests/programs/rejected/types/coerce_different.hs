import Data.Coerce
f :: [Int] -> [Double]
f = coerce
main :: IO ()
main = return ()
