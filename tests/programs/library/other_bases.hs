-- floatToDigits in any base.
import Numeric

main :: IO ()
main = mapM_ (\base -> print (map (floatToDigits base) doubles, map (floatToDigits base) floats)) [2, 3, 10, 16, 1000]
  where
    doubles = [0, 1, 0.1, 81, 1 / 3, 4096, 1e23, 5e-324, 1.7976931348623157e308] :: [Double]
    floats = [0.1, 1000, 1e-45, 16777216, 3.4028235e38] :: [Float]
