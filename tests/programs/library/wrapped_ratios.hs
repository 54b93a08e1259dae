-- A Ratio of a bounded type can wrap round to a negative denominator. What is made of it is what GHC makes.
import Data.Int
import Data.Ratio

main :: IO ()
main = do
  let small = [29 % 3 * (1 % 52), 2 % 27 * (3 % 8), (-1) % 2 * (2 % 127)] :: [Ratio Int8]
      large = [87 % 2305843009213693951 * (11 % 39), 57 % 4 * (1 % 3777175845419986333)] :: [Ratio Int]
  print (small, large)
  print (map realToFrac small ++ map realToFrac large :: [Double])
  print (map realToFrac small ++ map realToFrac large :: [Float])
  print (map round ((-69) % (-128) : small) ++ map round (3 % minBound : large) :: [Integer])
  print (approxRational (64 % (-3) :: Ratio Int8) 51, approxRational (2 % 3 :: Ratio Int16) (16384 % (-7)))
