-- | Lazy strings of bytes, seen as characters. "Data.ByteString.Lazy" has the same type.
module Data.ByteString.Lazy.Char8
  ( ByteString
    -- * Building
  , empty, singleton, pack, unpack, fromStrict, toStrict, fromChunks, toChunks, cons, snoc, append, concat, intercalate
  , map, filter, unlines, unwords
    -- * Looking
  , null, length, head, tail, uncons, index, count, foldl', foldr, isPrefixOf
    -- * Parts
  , take, drop, splitAt, takeWhile, dropWhile, span, break, split, lines, words
    -- * Numbers
  , readInt, readInteger
    -- * Input and output
  , getContents, readFile, interact, putStr, putStrLn, hPut, hPutStr, writeFile, appendFile
  ) where

import Data.Bifunctor (first)
import qualified Data.ByteString.Char8 as Strict
import Data.ByteString.Lazy hiding
  (cons, count, filter, foldl', foldr, index, map, pack, singleton, snoc, uncons, unpack)
import qualified Data.ByteString.Lazy as Bytes
import Data.Char (isDigit, isSpace)
import Data.Int (Int64)
import qualified Data.List as List
import Data.Word (Word8)
import Lazuli.Base (IsString (..), Located)
import Lazuli.Chunks (ByteString (..))
import Prelude hiding
  ( appendFile, break, concat, drop, dropWhile, filter, foldr, getContents, head, interact, length, lines, map, null
  , putStr, putStrLn, readFile, span, splitAt, tail, take, takeWhile, unlines, unwords, words, writeFile
  )

infixr 5 `cons`
infixl 5 `snoc`

toChar :: Word8 -> Char
toChar = toEnum . fromIntegral

singleton :: Char -> ByteString
singleton = fromStrict . Strict.singleton

pack :: String -> ByteString
pack = fromString

unpack :: ByteString -> String
{-# INLINE unpack #-}
unpack text = concatMap Strict.unpack (toChunks text)

cons :: Char -> ByteString -> ByteString
cons = append . singleton

snoc :: ByteString -> Char -> ByteString
snoc text = append text . singleton

intercalate :: ByteString -> [ByteString] -> ByteString
intercalate between = concat . List.intersperse between

map :: (Char -> Char) -> ByteString -> ByteString
map f = fromChunks . List.map (Strict.map f) . toChunks

filter :: (Char -> Bool) -> ByteString -> ByteString
filter p = fromChunks . List.map (Strict.filter p) . toChunks

unlines, unwords :: [ByteString] -> ByteString
unlines = concat . List.map (`snoc` '\n')
unwords = intercalate (singleton ' ')

uncons :: ByteString -> Maybe (Char, ByteString)
{-# INLINE uncons #-}
uncons text = fmap (first toChar) (Bytes.uncons text)

head :: Located => ByteString -> Char
head = maybe (error "Data.ByteString.Lazy.head: empty ByteString") fst . uncons

tail :: Located => ByteString -> ByteString
tail = maybe (error "Data.ByteString.Lazy.tail: empty ByteString") snd . uncons

index :: Located => ByteString -> Int64 -> Char
index text = toChar . Bytes.index text

count :: Char -> ByteString -> Int64
count = Bytes.count . fromIntegral . fromEnum

foldl' :: (a -> Char -> a) -> a -> ByteString -> a
{-# INLINE foldl' #-}
foldl' f start text = List.foldl' (Strict.foldl' f) start (toChunks text)

foldr :: (Char -> a -> a) -> a -> ByteString -> a
foldr f end = List.foldr f end . unpack

isPrefixOf :: ByteString -> ByteString -> Bool
isPrefixOf a b = unpack a `List.isPrefixOf` unpack b

span, break :: (Char -> Bool) -> ByteString -> (ByteString, ByteString)
{-# INLINE span #-}
span p = go . toChunks
  where
    go [] = (empty, empty)
    go (chunk : rest) = case Strict.span p chunk of
      (before, after)
        | Strict.null after -> let (more, end) = go rest in (Chunks (chunk : toChunks more), end)
        | otherwise -> (fromStrict before, Chunks (after : rest))
{-# INLINE break #-}
break p = span (not . p)

takeWhile, dropWhile :: (Char -> Bool) -> ByteString -> ByteString
takeWhile p = fst . span p
{-# INLINE dropWhile #-}
dropWhile p = snd . span p

split :: Char -> ByteString -> [ByteString]
split c text = if null text then [] else go text
  where
    go rest = case break (== head (singleton c)) rest of
      (piece, after) -> piece : if null after then [] else go (drop 1 after)

lines, words :: ByteString -> [ByteString]
lines text
  | null text = []
  | otherwise = case break (== '\n') text of (line, rest) -> line : lines (drop 1 rest)
words text = case break isSpace (dropWhile isSpace text) of
  (word, rest) -> if null word then [] else word : words rest

-- | Joins chunks until the number ends within the first.
numeral :: (Strict.ByteString -> Maybe (a, Strict.ByteString)) -> ByteString -> Maybe (a, ByteString)
{-# INLINE numeral #-}
numeral strict = go . toChunks
  where
    go [] = Nothing
    go (chunk : later) | Strict.all isDigit (Strict.drop 1 chunk), next : rest <- later = go (chunk <> next : rest)
    go (chunk : rest) = fmap (\after -> fromStrict after <> Chunks rest) <$> strict chunk

readInt :: ByteString -> Maybe (Int, ByteString)
readInt = numeral Strict.readInt

readInteger :: ByteString -> Maybe (Integer, ByteString)
readInteger = numeral Strict.readInteger

putStrLn :: ByteString -> IO ()
putStrLn text = putStr (text `snoc` '\n')
