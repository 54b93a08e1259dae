import qualified Data.ByteString.Char8 as S
import qualified Data.ByteString.Lazy.Char8 as L
import Data.Char (isDigit, toUpper)

-- No result may depend on where the chunks end.
main :: IO ()
main = do
  sequence_ [try (L.fromChunks (cut n (S.pack text))) | text <- ["-1234 ab\n\n c\td\n", "+", "98765432109876543210,x,"], n <- [1, 3, 50]]
  print (take 2 (L.lines endless), take 3 (L.words endless), fst <$> L.readInt endless, L.lines L.empty, L.split ',' L.empty)
  print (fst <$> L.readInt (L.fromChunks [S.pack "12\n", undefined]))
  if L.null endless then L.getContents >>= L.putStr else L.interact (L.cons '>')
  where
    cut n = takeWhile (not . S.null) . map (S.take n) . iterate (S.drop n)
    endless = L.concat (repeat (L.pack "12 b\n"))

try :: L.ByteString -> IO ()
try text = do
  print (L.lines text, L.words text, L.split ',' text, L.readInt text, L.readInteger text)
  print (L.span isDigit text, L.break (== 'b') text, L.takeWhile (/= ' ') text, L.dropWhile (/= ' ') text)
  print (L.head text, L.tail text, L.uncons text, L.index text 0, L.count '\n' text, L.singleton '-' `L.isPrefixOf` text)
  print (L.foldl' (flip (:)) [] text, L.foldr (:) [] text == L.unpack text, L.filter isDigit text `L.snoc` '.')
  L.putStrLn (L.intercalate (L.pack "|") [L.unlines [L.map toUpper text], L.unwords [text, text]])
