{-# LANGUAGE BangPatterns #-}

-- | Strings of bytes, seen as numbers. "Data.ByteString.Char8" has the same type.
module Data.ByteString
  ( ByteString
    -- * Building
  , empty, singleton, pack, unpack, cons, snoc, append, concat, intercalate, replicate, unfoldr, unfoldrN, map
  , concatMap, filter, reverse, sort, copy
    -- * Looking
  , null, length, head, last, tail, init, uncons, unsnoc, index, elem, notElem, elemIndex, find, findIndex, count
  , any, all, maximum, minimum, foldl, foldl', foldr, zip, zipWith, isPrefixOf, isSuffixOf, isInfixOf, stripPrefix
  , stripSuffix
    -- * Parts
  , take, drop, splitAt, takeWhile, dropWhile, span, spanEnd, break, breakSubstring, split, splitWith, tails
    -- * Input and output
  , getContents, getLine, readFile, interact, putStr, hGetContents, hGetLine, hPut, hPutStr, writeFile, appendFile
  ) where

import Data.Bifunctor (first, second)
import Data.ByteString.Char8
  ( append, breakSubstring, concat, copy, drop, empty, getContents, getLine, hGetContents, hGetLine, hPutStr, init
  , interact, intercalate, isInfixOf, isPrefixOf, isSuffixOf, length, null, putStr, readFile, reverse, sort, splitAt
  , stripPrefix, stripSuffix, tail, tails, take, writeFile, appendFile
  )
import qualified Data.ByteString.Char8 as Char8
import Data.Char (ord)
import qualified Data.List as List
import Data.Word (Word8)
import Lazuli.Base (Located)
import Lazuli.ByteString
import Lazuli.Handle (Handle)
import Lazuli.Prim (newBytes, unsafeChr, writeByte)
import Prelude hiding
  ( all, any, appendFile, break, concat, concatMap, drop, dropWhile, elem, filter, foldl, foldr, getContents, getLine
  , head, init, interact, last, length, map, maximum, minimum, notElem, null, putStr, readFile, replicate, reverse
  , span, splitAt, tail, take, takeWhile, writeFile, zip, zipWith
  )

infixr 5 `cons`
infixl 5 `snoc`

byte :: Char -> Word8
{-# INLINE byte #-}
byte = fromIntegral . ord

char :: Word8 -> Char
{-# INLINE char #-}
char w = unsafeChr (fromIntegral w)

singleton :: Word8 -> ByteString
singleton = Char8.singleton . char

pack :: [Word8] -> ByteString
pack bytes = fromBytes (List.length bytes) (List.map fromIntegral bytes)

unpack :: ByteString -> [Word8]
{-# INLINE unpack #-}
unpack text = [w | c <- Char8.unpack text, let !w = byte c]

cons :: Word8 -> ByteString -> ByteString
cons = Char8.cons . char

snoc :: ByteString -> Word8 -> ByteString
snoc text = Char8.snoc text . char

replicate :: Int -> Word8 -> ByteString
replicate n = Char8.replicate n . char

unfoldr :: (a -> Maybe (Word8, a)) -> a -> ByteString
unfoldr step = concat . go 64
  where
    go n seed = case unfoldrN n step seed of (piece, rest) -> piece : maybe [] (go (min (2 * n) 1048576)) rest

unfoldrN :: Int -> (a -> Maybe (Word8, a)) -> a -> (ByteString, Maybe a)
{-# NOINLINE unfoldrN #-}
unfoldrN most step start = let !fresh = newBytes (max 0 most) in fill 0 start fresh
  where
    fill !i !seed !bytes
      | i >= most = let !text = Slice bytes 0 i in (text, Just seed)
      | otherwise = case step seed of
          Nothing -> let !text = Slice bytes 0 i in (text, Nothing)
          Just (w, next) -> let !written = writeByte bytes i (fromIntegral w) in fill (i + 1) next written

map :: (Word8 -> Word8) -> ByteString -> ByteString
map f = Char8.map (char . f . byte)

concatMap :: (Word8 -> ByteString) -> ByteString -> ByteString
concatMap f = concat . List.map f . unpack

filter, takeWhile, dropWhile :: (Word8 -> Bool) -> ByteString -> ByteString
filter p = Char8.filter (p . byte)
takeWhile p = Char8.takeWhile (p . byte)
dropWhile p = Char8.dropWhile (p . byte)

head, last, maximum, minimum :: Located => ByteString -> Word8
head text = byte (Char8.head text)
last text = byte (Char8.last text)
maximum text = if null text then error "Data.ByteString.maximum: empty ByteString" else foldl' max minBound text
minimum text = if null text then error "Data.ByteString.minimum: empty ByteString" else foldl' min maxBound text

uncons :: ByteString -> Maybe (Word8, ByteString)
{-# INLINE uncons #-}
uncons text = first byte <$> Char8.uncons text

unsnoc :: ByteString -> Maybe (ByteString, Word8)
{-# INLINE unsnoc #-}
unsnoc text = second byte <$> Char8.unsnoc text

index :: Located => ByteString -> Int -> Word8
{-# INLINE index #-}
index text i = byte (Char8.index text i)

elem, notElem :: Word8 -> ByteString -> Bool
elem = Char8.elem . char
notElem = Char8.notElem . char

elemIndex :: Word8 -> ByteString -> Maybe Int
elemIndex = Char8.elemIndex . char

find :: (Word8 -> Bool) -> ByteString -> Maybe Word8
find p = fmap byte . Char8.find (p . byte)

findIndex :: (Word8 -> Bool) -> ByteString -> Maybe Int
{-# INLINE findIndex #-}
findIndex p = Char8.findIndex (p . byte)

count :: Word8 -> ByteString -> Int
count = Char8.count . char

any, all :: (Word8 -> Bool) -> ByteString -> Bool
any p = Char8.any (p . byte)
all p = Char8.all (p . byte)

foldl, foldl' :: (a -> Word8 -> a) -> a -> ByteString -> a
{-# INLINE foldl' #-}
foldl f start text = List.foldl f start (unpack text)
foldl' f start text = List.foldl' f start (unpack text)

foldr :: (Word8 -> a -> a) -> a -> ByteString -> a
foldr f end text = List.foldr f end (unpack text)

zip :: ByteString -> ByteString -> [(Word8, Word8)]
zip = zipWith (,)

zipWith :: (Word8 -> Word8 -> a) -> ByteString -> ByteString -> [a]
zipWith f a b = List.zipWith f (unpack a) (unpack b)

span, spanEnd, break :: (Word8 -> Bool) -> ByteString -> (ByteString, ByteString)
{-# INLINE span #-}
{-# INLINE break #-}
span p text = Char8.span (p . byte) text
spanEnd p = Char8.spanEnd (p . byte)
break p text = Char8.break (p . byte) text

split :: Word8 -> ByteString -> [ByteString]
split = Char8.split . char

splitWith :: (Word8 -> Bool) -> ByteString -> [ByteString]
splitWith p = Char8.splitWith (p . byte)

hPut :: Handle -> ByteString -> IO ()
hPut = hPutStr
