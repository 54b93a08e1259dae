{-# LANGUAGE OverloadedStrings #-}
import qualified Data.ByteString.Char8 as Bytes
import Data.Char (isAscii)
import Data.Hashable (hash)
import Data.List (sort)
import qualified Data.Text as T
import Data.Text.Encoding
import qualified Data.Text.IO as T
import qualified Data.Text.Lazy as L
import qualified Data.Text.Lazy.IO as L
import Data.Text.Read
import System.IO (stdin, stdout)
import Text.Printf (printf)

-- Characters of every width, in slices that start inside their bytes.
samples :: [T.Text]
samples = [T.init (T.tail (T.pack ('é' : s ++ "€"))) | n <- [0 .. 4], s <- mapM (const "a é\xffee😀") [1 .. n :: Int]]

main :: IO ()
main = do
  let each f = print (hash [show (f t) | t <- samples])
      pairs f = print (hash [show (f a b) | a <- take 60 (tail samples), b <- samples])
  each (\t -> (t, hash t, T.length t, T.reverse t, T.words t, T.uncons t, T.unsnoc t, T.strip t, T.group t, T.inits t))
  each (\t -> [(T.splitAt n t, T.takeEnd n t, T.dropEnd n t, T.chunksOf n t, T.compareLength t n) | n <- [-1 .. 5]])
  each (\t -> (T.split isAscii t, T.dropWhileEnd (> 'a') t, T.map succ t, T.center 7 '€' t, T.replicate 5 t))
  each (\t -> (encodeUtf8 t, decodeUtf8 (encodeUtf8 t), decodeLatin1 (encodeUtf8 t), read (show t) == t))
  pairs (\a b -> (T.splitOn a b, T.breakOn a b, T.breakOnEnd a b, T.breakOnAll a b, T.count a b, T.replace a "λ" b))
  pairs (\a b -> (compare a b, T.commonPrefixes a b, T.stripPrefix a b, T.stripSuffix a b, T.isInfixOf a b, T.zip a b))
  pairs (\a b -> let t = L.fromChunks [a, b, a] in (L.words t, compare t (L.fromChunks [b, a, a]), L.toChunks t, hash t))
  print [hash [f (T.singleton c) | c <- ['\0' .. '\x1ffff']] | f <- [T.toUpper, T.toLower, T.toCaseFold]]
  print (hash (sort samples), T.pack "a\xd800", T.lines "a\r\n\nb\n", take 3 (L.unpack (L.pack (cycle "ab"))))
  let letters c = if c > 'f' then Nothing else Just (c, succ c)
  print (T.unfoldr letters 'a', T.unfoldrN 2 letters 'a', L.toStrict (L.pack (show [1 .. 99 :: Int])))
  let numbers = ["", "-", "12x", "-0", "+7.", "0x", "0XfF.", "1.5e3", "-.5", "3.25E-2y", "0.1e", "123456789.000123e+20"]
  mapM_ (\t -> print (signed decimal t :: Either String (Int, T.Text))) numbers
  mapM_ (\t -> print (hexadecimal t :: Either String (Integer, T.Text))) numbers
  mapM_ (\t -> print (double t, rational t :: Either String (Rational, T.Text))) numbers
  first <- T.getLine
  second <- T.hGetLine stdin
  rest <- T.hGetContents stdin
  T.putStrLn (T.toUpper first) >> T.hPutStr stdout second >> T.hPutStrLn stdout "!" >> L.putStrLn (L.fromStrict rest)
  printf "%-8s|%3.2s|\n" first (L.fromStrict second)
  case second of
    "二" -> Bytes.putStrLn "matched"
    _ -> T.putStr "unmatched\n"
