import Control.DeepSeq (force)
import Data.Bits
import Data.Char (intToDigit)
import Data.Complex
import Data.Ix (index, range)
import Numeric
import Numeric.Natural

doubles :: [Double]
doubles = [0, -0, 0.5, 1.5, 2.5, 0.05, 0.125, 0.25, 0.35, 0.1, 9.995, 9.9999, 99.5, 1e-3, 1234.5678, -7.25, 1e7, 9999999, 1e21, 5e-324, 1 / 0, -1 / 0, 0 / 0]

main :: IO ()
main = do
  sequence_
    [ putStrLn (unwords [format places x "" | x <- doubles])
    | format <- [showEFloat, showFFloat, showGFloat, showFFloatAlt, showGFloatAlt]
    , places <- [Nothing, Just (-1), Just 0, Just 1, Just 2, Just 6]
    ]
  putStrLn (unwords [showFloat x "" | x <- doubles] ++ showFFloat (Just 3) (pi :: Float) "")
  print [floatToDigits base x | base <- [2, 10], x <- [0, 1, 0.75, 1234.5, 1e-3 :: Double]]
  print [f "" | f <- [showHex (255 :: Int), showOct (64 :: Integer), showInt (0 :: Int), showSigned showInt 7 (-3 :: Int)]]
  putStrLn (showIntAtBase 2 intToDigit (10 :: Int) "")
  print [f text :: [(Int, String)] | f <- [readDec, readOct, readHex, readSigned readDec], text <- ["19a!", "-4", " 1", ""]]
  print (readInt 2 (`elem` "01") (fromEnum . (== '1')) "1012" :: [(Int, String)], lexDigits "12a", lexDigits "a")
  print (map readFloat ["1.5e2x", "7", "-1", "1e-2"] :: [[(Double, String)]], fromRat (1 / 3) :: Double)
  let n = 12 :: Natural
  print (force n, n - 2, n ^ 30, n `divMod` 5, [n, n - 5 ..], take 2 [n ..], [1 .. 3 :: Natural], toRational n, succ n)
  print (read "7" :: Natural, reads "-7" :: [(Natural, String)], n .&. 5, shiftL n 70, popCount n, range (1, 2 :: Natural))
  let z = 3 :+ (-4) :: Complex Double
      w = 0.5 :+ 2
      near v = fmap (\x -> round (x * 1e9) :: Integer) v
  print (force z, z * w, z / w, z - w, abs z, signum z, sqrt z, sqrt (-4 :: Complex Double), conjugate z, magnitude z, z ^ 3)
  print (realPart z, imagPart z, fst (polar z), phase (0 :: Complex Double), sum z, read "1.0 :+ 2.0" :: Complex Double)
  print [near (f w) | f <- [exp, log, sin, cos, tan, sinh, cosh, tanh, asin, acos, atan, asinh, acosh, atanh, (** z), logBase pi]]
  print (near (mkPolar 2 1), near (cis 1))
