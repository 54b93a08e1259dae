import Data.Char
import Text.ParserCombinators.ReadP

number :: ReadP Int
number = read <$> munch1 isDigit <* skipSpaces

symbol :: Char -> a -> ReadP a
symbol c x = x <$ char c <* skipSpaces

expression :: ReadP Int
expression = chainl1 term (symbol '+' (+) +++ symbol '-' (-))
  where
    term = chainr1 atom (symbol '^' (^))
    atom = number <++ between (symbol '(' ()) (symbol ')' ()) expression

try :: Show a => ReadP a -> [String] -> IO ()
try parser = mapM_ (print . readP_to_S parser)

main :: IO ()
main = do
  try (expression <* eof) ["1 + 2 ^ 3 ^ 2 - (4 - 5)", "1 +", ""]
  try expression ["9-3-1"]
  try (gather (many (satisfy isAlpha))) ["ab1"]
  try (many1 get) ["abc", ""]
  try (choice [string "ab", string "a", look, pfail, string "abc", string ""]) ["abc", "b"]
  try (sepBy number (char ',') +++ endBy number (char ';')) ["1,2", "1;2;"]
  try (sepBy1 number (char ',') +++ endBy1 number (char ';')) ["1,2", "1;2;", ""]
  try (manyTill get (string "--")) ["a-b--c--"]
  try (option 0 number <* optional (char '!')) ["12!", "!"]
  try (skipMany (char 'a') >> skipMany1 (char 'b') >> munch isUpper) ["aabbCDe"]
  try (count 2 number) ["1 2 3"]
  try (chainl number (symbol '-' (-)) 7 +++ chainr number (symbol '-' (-)) 8) ["5-2-1"]
  try (readS_to_P reads +++ number +++ (negate <$> readS_to_P reads) +++ pure 0) ["12 x", " 3", "x"]
  try ((readS_to_P reads <++ pure 1) >>= \n -> count n get) ["2abc", "abc"]
  try (many (char 'a') <++ string "b") ["aab", "b"]
