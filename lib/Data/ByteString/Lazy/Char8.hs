-- | Lazy strings of bytes, seen as characters. "Data.ByteString.Lazy" has the same type.
module Data.ByteString.Lazy.Char8
  ( ByteString
    -- * Building
  , empty, singleton, pack, unpack, fromStrict, toStrict, fromChunks, toChunks, cons, snoc, append, concat, intercalate
  , map, filter, unlines, unwords, replicate, reverse, copy
    -- * Looking
  , null, length, head, tail, uncons, index, count, foldl', foldr, isPrefixOf, last, elem, all, any
    -- * Parts
  , take, drop, splitAt, takeWhile, dropWhile, span, break, split, lines, words
    -- * Numbers
  , readInt, readInteger
    -- * Input and output
  , getContents, readFile, interact, putStr, putStrLn, hGetContents, hPut, hPutStr, writeFile, appendFile
  ) where

import Data.Bifunctor (first)
import qualified Data.ByteString.Char8 as Strict
import Data.ByteString.Lazy hiding
  ( all, any, break, cons, count, dropWhile, elem, filter, foldl', foldr, head, index, last, map, pack, replicate
  , singleton, snoc, span, takeWhile, uncons, unpack
  )
import qualified Data.ByteString.Lazy as Bytes
import Data.Char (isDigit, isSpace)
import Data.Int (Int64)
import qualified Data.List as List
import Data.Word (Word8)
import Lazuli.Base (IsString (..), Located)
import Lazuli.Chunks (ByteString (..), spanChunks)
import Prelude hiding
  ( all, any, appendFile, break, concat, drop, dropWhile, elem, filter, foldr, getContents, head, interact, last, length
  , lines, map, null, putStr, putStrLn, readFile, replicate, reverse, span, splitAt, tail, take, takeWhile, unlines
  , unwords, words, writeFile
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

index :: Located => ByteString -> Int64 -> Char
index text = toChar . Bytes.index text

count :: Char -> ByteString -> Int64
count = Bytes.count . fromIntegral . fromEnum

foldl' :: (a -> Char -> a) -> a -> ByteString -> a
{-# INLINE foldl' #-}
foldl' f start text = List.foldl' (Strict.foldl' f) start (toChunks text)

foldr :: (Char -> a -> a) -> a -> ByteString -> a
foldr f end = List.foldr f end . unpack

span, break :: (Char -> Bool) -> ByteString -> (ByteString, ByteString)
{-# INLINE span #-}
span p = spanChunks (Strict.span p)
{-# INLINE break #-}
break p = span (not . p)

all, any :: (Char -> Bool) -> ByteString -> Bool
all p = List.all (Strict.all p) . toChunks
any p = List.any (Strict.any p) . toChunks

elem :: Char -> ByteString -> Bool
elem c = List.any (Strict.elem c) . toChunks

last :: Located => ByteString -> Char
last = toChar . Bytes.last

replicate :: Int64 -> Char -> ByteString
replicate n = Bytes.replicate n . fromIntegral . fromEnum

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
