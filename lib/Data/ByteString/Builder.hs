{-# LANGUAGE BangPatterns #-}

-- | Long strings of bytes, put together from short ones.
module Data.ByteString.Builder
  ( Builder, toLazyByteString, hPutBuilder, byteString, lazyByteString
    -- * Binary
  , word8, word16LE, word32LE, word64LE, word16BE, word32BE, word64BE
  , int8, int16LE, int32LE, int64LE, int16BE, int32BE, int64BE
    -- * Text
  , char7, char8, charUtf8, string7, string8, stringUtf8, intDec, int64Dec, wordDec, word8Dec, word64Dec, integerDec
  ) where

import Data.Bits (shiftL, shiftR, (.&.), (.|.))
import qualified Data.ByteString.Lazy as Lazy
import Data.Char (ord)
import Data.Int
import Data.List (foldl')
import Data.Word
import Lazuli.Base (IsString (..))
import Lazuli.ByteString
import Lazuli.Handle (Handle)
import Lazuli.Prim (newBytes, writeByte)

newtype Builder = Builder (Pieces -> Pieces)

-- | 'Few' has so many bytes of a word, from the lowest.
data Pieces = End | Few !Int !Int Pieces | Many !ByteString Pieces

instance Semigroup Builder where
  Builder a <> Builder b = Builder (\rest -> a (b rest))

instance Monoid Builder where
  mempty = Builder id
  mconcat builders = Builder (\rest -> foldr (\(Builder add) -> add) rest builders)

instance IsString Builder where
  fromString = stringUtf8

toLazyByteString :: Builder -> Lazy.ByteString
toLazyByteString (Builder add) = Lazy.fromChunks (chunks 128 (add End))

chunks :: Int -> Pieces -> [ByteString]
{-# NOINLINE chunks #-}
chunks _ End = []
chunks _ (Many text rest) = text : chunks 128 rest
chunks room pieces = let !fresh = newBytes room in fill 0 pieces fresh
  where
    fill !at (Few n word rest) !bytes | at + n <= room = write at (at + n) word rest bytes
    fill at rest bytes = let !chunk = Slice bytes 0 at in chunk : chunks (min (2 * room) 32768) rest
    write !at !end !word rest !bytes
      | at == end = fill at rest bytes
      | otherwise = let !written = writeByte bytes at (word .&. 0xff) in write (at + 1) end (shiftR word 8) rest written

hPutBuilder :: Handle -> Builder -> IO ()
hPutBuilder handle = Lazy.hPut handle . toLazyByteString

byteString :: ByteString -> Builder
byteString text = Builder (Many text)

lazyByteString :: Lazy.ByteString -> Builder
lazyByteString = foldMap byteString . Lazy.toChunks

little, big :: Int -> Int -> Builder
little n word = Builder (Few n word)
big n word = little n (foldl' (\turned i -> shiftL turned 8 .|. shiftR word (8 * i) .&. 0xff) 0 [0 .. n - 1])

word8 :: Word8 -> Builder
word8 = little 1 . fromIntegral

int8 :: Int8 -> Builder
int8 = little 1 . fromIntegral

word16LE, word16BE :: Word16 -> Builder
word16LE = little 2 . fromIntegral
word16BE = big 2 . fromIntegral

word32LE, word32BE :: Word32 -> Builder
word32LE = little 4 . fromIntegral
word32BE = big 4 . fromIntegral

word64LE, word64BE :: Word64 -> Builder
word64LE = little 8 . fromIntegral
word64BE = big 8 . fromIntegral

int16LE, int16BE :: Int16 -> Builder
int16LE = little 2 . fromIntegral
int16BE = big 2 . fromIntegral

int32LE, int32BE :: Int32 -> Builder
int32LE = little 4 . fromIntegral
int32BE = big 4 . fromIntegral

int64LE, int64BE :: Int64 -> Builder
int64LE = little 8 . fromIntegral
int64BE = big 8 . fromIntegral

char7, char8, charUtf8 :: Char -> Builder
char7 c = little 1 (ord c .&. 0x7f)
char8 = little 1 . ord
charUtf8 c
  | code < 0x80 = little 1 code
  | code < 0x800 = first 0xc0 6 <> later 0
  | code < 0x10000 = first 0xe0 12 <> later 6 <> later 0
  | otherwise = first 0xf0 18 <> later 12 <> later 6 <> later 0
  where
    code = ord c
    first mark bits = little 1 (mark .|. shiftR code bits)
    later bits = little 1 (0x80 .|. shiftR code bits .&. 0x3f)

string7, string8, stringUtf8 :: String -> Builder
string7 = mconcat . map char7
string8 = mconcat . map char8
stringUtf8 = mconcat . map charUtf8

intDec :: Int -> Builder
intDec = string7 . show

int64Dec :: Int64 -> Builder
int64Dec = string7 . show

wordDec :: Word -> Builder
wordDec = string7 . show

word8Dec :: Word8 -> Builder
word8Dec = string7 . show

word64Dec :: Word64 -> Builder
word64Dec = string7 . show

integerDec :: Integer -> Builder
integerDec = string7 . show
