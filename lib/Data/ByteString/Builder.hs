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
import Lazuli.Prim (bytesLength, newBytes, writeByte)

newtype Builder = Builder (Pieces -> Pieces)

-- | 'Few' has so many bytes of a word, from the lowest. 'Room' ends a chunk that has fewer than so many bytes left.
data Pieces = End | Few !Int !Int Pieces | Room !Int Pieces | Many !ByteString Pieces

instance Semigroup Builder where
  Builder a <> Builder b = Builder (\rest -> a (b rest))

instance Monoid Builder where
  mempty = Builder id
  mconcat builders = Builder (\rest -> foldr (\(Builder add) -> add) rest builders)

instance IsString Builder where
  fromString = stringUtf8

-- | Its chunks end where GHC's do.
toLazyByteString :: Builder -> Lazy.ByteString
toLazyByteString (Builder add) = Lazy.fromChunks (chunks 4080 (add End))

-- | The first has at most so many bytes. Its buffer starts small, and doubles.
chunks :: Int -> Pieces -> [ByteString]
{-# NOINLINE chunks #-}
chunks _ End = []
chunks room pieces = let !fresh = newBytes 128 in fill 0 pieces fresh
  where
    fill !at now !bytes = case now of
      Few n word rest
        | at + n > room -> close 32752 now
        | at + n > bytesLength bytes -> grow
        | otherwise -> write at (at + n) word rest bytes
      Room n rest -> if at + n > room then close 32752 now else fill at rest bytes
      Many text@(Slice _ _ n) rest
        | n > 8160 -> let !chunk = Slice bytes 0 at in chunk : text : chunks (if at == 0 then room else 32752) rest
        | min room (at + n) > bytesLength bytes -> grow
        | at + n <= room -> fill (at + n) rest $! copyTo at text bytes
        | otherwise ->
            let !chunk = Slice (copyTo at (slice 0 (room - at) text) bytes) 0 room
             in chunk : chunks 32752 (Many (slice (room - at) n text) rest)
      End -> close 0 End
      where
        close next later = let !chunk = Slice bytes 0 at in chunk : chunks next later
        grow = let !larger = newBytes (2 * bytesLength bytes) in fill at now $! copyTo 0 (Slice bytes 0 at) larger
    write !at !end !word rest !bytes
      | at == end = fill at rest bytes
      | otherwise = let !written = writeByte bytes at (word .&. 0xff) in write (at + 1) end (shiftR word 8) rest written

-- | GHC writes it at once, in at most so many bytes.
within :: Int -> Builder -> Builder
within n builder = Builder (Room n) <> builder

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
charUtf8 = within 4 . utf8

utf8 :: Char -> Builder
utf8 c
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
intDec = within 20 . string7 . show

int64Dec :: Int64 -> Builder
int64Dec = within 20 . string7 . show

wordDec :: Word -> Builder
wordDec = within 20 . string7 . show

word8Dec :: Word8 -> Builder
word8Dec = within 3 . string7 . show

word64Dec :: Word64 -> Builder
word64Dec = within 20 . string7 . show

integerDec :: Integer -> Builder
integerDec n
  | toInteger (fromInteger n :: Int) == n = intDec (fromInteger n)
  | n < 0 = char7 '-' <> integerDec (negate n)
  | otherwise = within 20 (string7 first) <> foldMap (within 18 . string7 . take 18) (takeWhile (/= "") (iterate (drop 18) others))
  where
    digits = show n
    (first, others) = splitAt (1 + (length digits - 1) `mod` 18) digits
