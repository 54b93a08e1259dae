import qualified Text.ParserCombinators.ReadP as P
import Text.ParserCombinators.ReadPrec
import Text.Read

infixr 5 :^:

data Tree a = Leaf a | Tree a :^: Tree a deriving (Show)

instance Read a => Read (Tree a) where
  readPrec = parens (choice [prec 10 leaf, prec 5 fork])
    where
      leaf = do
        Ident "Leaf" <- lexP
        Leaf <$> step readPrec
      fork = do
        left <- step readPrec
        Symbol ":^:" <- lexP
        (left :^:) <$> readPrec
  readListPrec = readListPrecDefault
  readList = readListDefault

kinds :: ReadPrec [String]
kinds = lexP >>= \lexeme -> if lexeme == EOF then pure [] else (kind lexeme :) <$> kinds
  where
    kind (Char c) = ['c', c]
    kind (String s) = 's' : s
    kind (Punc s) = 'p' : s
    kind (Ident s) = 'i' : s
    kind (Symbol s) = 'o' : s
    kind _ = "number"

main :: IO ()
main = do
  print (reads "Leaf 1 :^: (Leaf 2) :^: Leaf (-3) x" :: [(Tree Int, String)])
  print (read "Just [((Leaf 'a'))]" :: Maybe [Tree Char], readMaybe "Just Leaf 1" :: Maybe (Maybe (Tree Int)))
  print (readPrec_to_S kinds minPrec "f' _ 'x' \"a\\n\" (1.5e3, ..) -> --> `=` : - !")
  print (readPrec_to_S ((get >> get) +++ get +++ (pfail <++ fmap head look <++ get)) 0 "abc")
  let level = readS_to_Prec (\n text -> [(n, text)])
  print (P.readP_to_S (readPrec_to_P (sequence [level, reset level, readP_to_Prec pure, 7 <$ lift P.get]) 4) "ab")
