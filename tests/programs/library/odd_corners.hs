-- Corners of the library.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.ByteString.Char8 as B
import Data.Complex
import Data.Functor.Const
import Data.Int
import Data.Ratio
import Data.Semigroup (Arg (..))
import Data.Word
import Numeric
import Numeric.Natural
import Text.Printf

newtype Ring = Ring Int deriving (Eq, Ord)

instance Ix Ring where
  range (Ring a, Ring b) = map Ring [a .. b]
  index (Ring a, Ring b) (Ring i) = (i - a) `mod` (b - a + 1)
  inRange (a, b) i = a <= i && i <= b

data E = E :* E | V | W E | X {unX :: Int} | Int :% Int deriving (Show, Read)

infixl 5 :%

remainders :: (Integral a, Bounded a) => a -> (a, a)
remainders x = (snd (least `quotRem` (-1)), snd (least `divMod` (-1))) where least = minBound `asTypeOf` x

main :: IO ()
main = do
  print [readFloat text :: [(Double, String)] | text <- ["99999999999999999999", "18446744073709551615", "16777217"]]
  print (readSigned readFloat "-99999999999999999999" :: [(Float, String)], readFloat "12 " :: [(Rational, String)])
  print (map toIntegralSized [-1, 0, maxBound :: Int] :: [Maybe Natural], toIntegralSized (-2 ^ 70 :: Integer) :: Maybe Natural)
  print (toIntegralSized (300 :: Natural) :: Maybe Word8, toIntegralSized (2 ^ 64 :: Natural) :: Maybe Integer)
  print (map toIntegralSized [-129, -128, 127, 128 :: Int] :: [Maybe Int8], fromEnum (2 ^ 63 - 1 :: Natural))
  print [z ** w | z <- [(1 / 0) :+ 0, 1 :+ (-1 / 0), 0 :+ 0 :: Complex Double], w <- [2, -2, 0, 0 :+ 1]]
  printf "%+v|% v|%+v|%+v|%+u|%+v|%+v\n" (2 :: Word) (2 :: Word8) (2 :: Int) (2 :: Natural) (2 :: Int) (2 :: Integer) (2 :: Word64)
  printf "%#.3o|%#.2o|%#o|%#.3o|%#.0o|%#.3x|%#5.1o|%#05o\n" (8 :: Int) (8 :: Int) (8 :: Int) (0 :: Int) (0 :: Int) (8 :: Int) (8 :: Int) (8 :: Int)
  printf "%.*f|%.*s|%.*d|%.*d|%.*e|%.*g|%0*.*d|\n" (-1 :: Int) (1.25 :: Double) (-1 :: Int) "abc" (-1 :: Int) (0 :: Int) (-3 :: Int) (7 :: Int) (-1 :: Int) (1.25 :: Double) (-2 :: Int) (1.25 :: Double) (4 :: Int) (-1 :: Int) (7 :: Int)
  print (max (Const (Arg 1 'a')) (Const (Arg (1 :: Int) 'b')))
  print (realToFrac (1 / 0 :: Float) == (2 ^ 128 :: Rational), realToFrac (-1 / 0 :: Double) == (-2 ^ 1024 :: Rational))
  print [(compare a b, a < b, a <= b, a > b, a >= b) | let b = 55 :: Ratio Int8, a <- [(-5) % 93, 55, 1 % 2]]
  print (listArray (Ring 0, Ring 4) "abcde" ! Ring 7)
  mapM_ (print . (reads :: ReadS E)) ["V :* V", "W V :* V", "(V) :* (V :* V)", "X {unX = 1} :* V", "1 :% 2", " ( V ) x"]
  let wide = B.pack "\353a\353"
  print (B.elem '\353' wide, B.notElem '\353' wide, B.count '\353' wide, B.elemIndex '\353' wide, B.split '\353' wide)
  print (remainders (0 :: Int), remainders (0 :: Int8), remainders (0 :: Int16), remainders (0 :: Int32), remainders (0 :: Int64))
  putStrLn (showsPrec 10 (listArray (0 :: Int, 0) "a") "" ++ showsPrec 11 (listArray (0 :: Int, 0) "a") "")
