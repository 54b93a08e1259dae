-- | Prints src/machine/unicode_tables.inc from Data.Char. Under GHC 9.0 that makes the file, and under Lazuli it checks it.
import Data.Char
import Data.Function (on)
import Data.List (groupBy, intercalate)
import Numeric (showHex)

-- | The first code point of each run of equal values, with the value.
table :: String -> (Char -> Int) -> String
table name property = unlines (header : map unwords (rows entries) ++ ["});"])
  where
    header = "constexpr auto " ++ name ++ " = std::to_array<Run>({"
    runs = map head (groupBy ((==) `on` snd) [(ord c, property c) | c <- [minBound .. maxBound]])
    entries = ["{0x" ++ showHex first ", " ++ show value ++ "}," | (first, value) <- runs]
    rows [] = []
    rows xs = take 7 xs : rows (drop 7 xs)

main :: IO ()
main = putStr . intercalate "\n" $
  [ "// Unicode 12.1's data, as GHC 9.0 has it. Made by `runghc src/machine/UnicodeTables.hs`.\n"
  , table "kCategories" (fromEnum . generalCategory)
  , table "kToUpper" (distance toUpper)
  , table "kToLower" (distance toLower)
  , table "kToTitle" (distance toTitle)
  ]
  where
    distance convert c = ord (convert c) - ord c
