import Control.DeepSeq (force)
import Control.Monad (when)
import Data.ByteString (ByteString)
import qualified Data.ByteString.Char8 as B
import Data.Char (isDigit, toUpper)
import System.IO (isEOF, stderr, stdin, stdout)

main :: IO ()
main = do
  first <- B.getLine
  second <- B.hGetLine stdin
  isEOF >>= print
  third <- getLine
  fourth <- B.getLine
  rest <- B.hGetContents stdin
  print (first, second, third, fourth, rest, B.lines rest, B.words rest)
  B.putStr rest >> B.putStrLn (B.pack "a\0b\200 long enough") >> B.hPutStr stdout first >> B.hPutStrLn stderr first
  when (B.null rest) $ B.getContents >> B.readFile "unused" >> B.interact id
  let text = B.drop 2 (B.pack "..ab, cab,,12 ") :: ByteString
      ab = B.pack "ab"
  print (force text, B.empty, B.singleton 'a', B.unpack text, B.cons 'x' ab, B.snoc ab 'x', B.append ab ab, mconcat [ab, ab])
  print (B.concat [], B.intercalate ab [ab, text], B.replicate 3 'z', B.map toUpper text, B.filter isDigit text, B.reverse text)
  print (B.sort text, B.unlines [ab, ab], B.unwords [ab, ab], B.copy ab, B.length text, B.head text, B.last text, B.tail ab)
  print (B.init ab, B.uncons ab, B.unsnoc ab, B.uncons B.empty, B.index text 4, B.elem 'c' text, B.notElem 'c' text)
  print (B.elemIndex ',' text, B.find isDigit text, B.findIndex (== '!') text, B.count ',' text, B.any isDigit text, B.all isDigit text)
  print (B.foldl (flip (:)) "" ab, B.foldl' (flip (:)) "" ab, B.foldr (:) "" ab, B.zip ab text, B.zipWith max ab text)
  print [(B.isPrefixOf p text, B.isSuffixOf p text, B.isInfixOf p text, B.stripPrefix p text, B.stripSuffix p text, B.breakSubstring p text, compare p text) | p <- map B.pack ["", "ab", "cab", "2 ", "x"]]
  print [(B.take n ab, B.splitAt n ab) | n <- [-1 .. 3]]
  print (B.takeWhile (/= ',') text, B.dropWhile (/= ',') text, B.dropSpace (B.pack " \ta "), B.strip (B.pack " a b\n"))
  print (B.span (/= ' ') text, B.spanEnd (/= ',') text, B.break isDigit text, B.split ',' text, B.splitWith (== ' ') text, B.split ',' B.empty, B.tails ab)
  print [(B.readInt n, B.readInteger n) | n <- map B.pack ["12a", "-7", "+3 ", "", "-", " 1", "123456789012345678901234"]]
  print (read "\"ab\"" == ab)
