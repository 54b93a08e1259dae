-- The elementary functions have GHC's last bit. Each line is a digest of one function on many arguments.
import Data.Bits
import Data.List (foldl')
import GHC.Float

units :: [Double]
units = map (\s -> fromIntegral (shiftR s 11 .&. (2 ^ 53 - 1)) / 2 ^ 53) (take 4000 (iterate next 7))
  where next s = s * 6364136223846793005 + 1442695040888963407 :: Int

arguments :: [Double]
arguments =
  concat [[u, 1 + u, 20 * u - 10, 1500 * u - 750, u * 2 ^^ (i `mod` 120 - 60)] | (i, u) <- zip [0 :: Int ..] units]
    ++ [k * pi / 2 | k <- [-40 .. 40]]
    ++ [2 ^^ e * m | e <- [-70 .. 70 :: Int], m <- [1 - 2 ^^ (-53), 1, 1 + 2 ^^ (-52)]]
    ++ [88.72, 88.7201 .. 88.723]
    ++ [-0, 5e-324, 1e-310, 1e-42, 4.8602814e12, 1e300, 1 / 0, -1 / 0, 0 / 0]

both, inverses :: RealFloat a => [(String, a -> a)]
both =
  [ ("exp", exp), ("log", log), ("logBase", logBase 10), ("sin", sin), ("cos", cos), ("tan", tan), ("sinh", sinh)
  , ("cosh", cosh), ("tanh", tanh), ("asinh", asinh), ("acosh", acosh), ("atanh", atanh), ("square", (** 2))
  , ("root", (** 0.5)), ("** -3", (** (-3))), ("** 77.3", (** 77.3)), ("10 **", (10 **))
  ]
inverses = [("asin", asin), ("acos", acos), ("atan", atan), ("atan2", atan2 0.7)]

report :: String -> (Double -> Double) -> IO ()
report name f = putStrLn (name ++ " " ++ show (foldl' (\h x -> h * 31 + bits (f x)) 0 arguments))
  where bits y = if isNaN y then 1 else castDoubleToWord64 y `rotateR` 29

main :: IO ()
main = do
  sequence_ [report ("Double " ++ name) f | (name, f) <- both ++ inverses]
  sequence_ [report ("Float " ++ name) (float2Double . f . double2Float) | (name, f) <- both ++ inverses]
