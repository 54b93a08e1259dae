import qualified Data.Text as Text
import Data.Text.Read

main :: IO ()
main = mapM_ (print . each . Text.pack) [sign ++ whole ++ point ++ power | sign <- ["", "-"], whole <- wholes, point <- points, power <- powers]
  where
    wholes = ["0", "7", "16777217", "9007199254740993", "18446744073709553665", "123456789012345678901234567890"]
    points = ["", ".", ".0", ".000", ".1"]
    powers = ["", "e0", "E-3", "e+22", "e"]
    each text = (text, rational text :: Either String (Double, Text.Text), fst <$> rational text :: Either String Float, fst <$> double text)
