-- | Lazy lists of strict strings. Input is read only as far as it is demanded.
module Data.ByteString.Lazy
  ( ByteString
    -- * Building
  , empty, singleton, pack, unpack, fromStrict, toStrict, fromChunks, toChunks, cons, snoc, append, concat, map, filter
  , intercalate, replicate, reverse, copy
    -- * Looking
  , null, length, uncons, index, count, foldl', foldr, head, tail, last, elem, all, any, isPrefixOf
    -- * Parts
  , take, drop, splitAt, takeWhile, dropWhile, span, break
    -- * Input and output
  , getContents, readFile, interact, putStr, hGetContents, hPut, hPutStr, writeFile, appendFile
  ) where

import Control.DeepSeq (NFData (..))
import qualified Data.ByteString as Strict
import qualified Data.ByteString.Char8 as Char8
import Data.Int (Int64)
import qualified Data.List as List
import Data.Word (Word8)
import Lazuli.Base (IsString (..), Located)
import Lazuli.ByteString (inputPieces, rawPieces)
import Lazuli.Chunks (ByteString (..), spanChunks)
import Lazuli.Files (IOMode (..), writeWith)
import Lazuli.Handle (Handle (Stdin), reading)
import Lazuli.Prim (inputChunk)
import Prelude hiding
  ( all, any, appendFile, break, concat, drop, dropWhile, elem, filter, foldr, getContents, head, interact, last, length
  , map, null, putStr, readFile, replicate, reverse, span, splitAt, tail, take, takeWhile, writeFile
  )

infixr 5 `cons`
infixl 5 `snoc`

instance Eq ByteString where
  a == b = unpack a == unpack b

instance Ord ByteString where
  compare a b = compare (unpack a) (unpack b)

instance Show ByteString where
  showsPrec precedence = showsPrec precedence . concatMap Char8.unpack . toChunks

instance Semigroup ByteString where
  (<>) = append

instance Monoid ByteString where
  mempty = empty
  mconcat = concat

instance IsString ByteString where
  fromString = pack . List.map (fromIntegral . fromEnum)

instance NFData ByteString where
  rnf = rnf . toChunks

-- | As under GHC, for a file.
chunkBytes :: Int
chunkBytes = 32752

empty :: ByteString
empty = Chunks []

singleton :: Word8 -> ByteString
singleton = fromStrict . Strict.singleton

pack :: [Word8] -> ByteString
pack = Chunks . go 32
  where
    go _ [] = []
    go n bytes = case List.splitAt n bytes of (now, later) -> Strict.pack now : go (min (2 * n) 4080) later

unpack :: ByteString -> [Word8]
{-# INLINE unpack #-}
unpack (Chunks chunks) = concatMap Strict.unpack chunks

fromStrict :: Strict.ByteString -> ByteString
fromStrict chunk = fromChunks [chunk]

toStrict :: ByteString -> Strict.ByteString
toStrict = Strict.concat . toChunks

fromChunks :: [Strict.ByteString] -> ByteString
fromChunks = Chunks . List.filter (not . Strict.null)

toChunks :: ByteString -> [Strict.ByteString]
toChunks (Chunks chunks) = chunks

cons :: Word8 -> ByteString -> ByteString
cons = append . singleton

snoc :: ByteString -> Word8 -> ByteString
snoc text = append text . singleton

append :: ByteString -> ByteString -> ByteString
append (Chunks a) (Chunks b) = Chunks (a ++ b)

concat :: [ByteString] -> ByteString
concat = Chunks . concatMap toChunks

map :: (Word8 -> Word8) -> ByteString -> ByteString
map f = fromChunks . List.map (Strict.map f) . toChunks

filter :: (Word8 -> Bool) -> ByteString -> ByteString
filter p = fromChunks . List.map (Strict.filter p) . toChunks

null :: ByteString -> Bool
null = List.null . toChunks

size :: Strict.ByteString -> Int64
size = fromIntegral . Strict.length

length :: ByteString -> Int64
length = List.foldl' (\n chunk -> n + size chunk) 0 . toChunks

uncons :: ByteString -> Maybe (Word8, ByteString)
uncons (Chunks []) = Nothing
uncons text@(Chunks (chunk : _)) = Just (Strict.head chunk, drop 1 text)

index :: Located => ByteString -> Int64 -> Word8
index text i = case uncons (drop i text) of
  Just (byte, _) | i >= 0 -> byte
  _ -> error ("Data.ByteString.Lazy.index: position " ++ show i ++ " is not in the string")

count :: Word8 -> ByteString -> Int64
count byte = List.foldl' (\n chunk -> n + fromIntegral (Strict.count byte chunk)) 0 . toChunks

foldl' :: (a -> Word8 -> a) -> a -> ByteString -> a
{-# INLINE foldl' #-}
foldl' f start text = List.foldl' (Strict.foldl' f) start (toChunks text)

foldr :: (Word8 -> a -> a) -> a -> ByteString -> a
foldr f end = List.foldr f end . unpack

take, drop :: Int64 -> ByteString -> ByteString
take wanted = Chunks . go wanted . toChunks
  where
    go n _ | n <= 0 = []
    go _ [] = []
    go n (chunk : rest) = Strict.take (fromIntegral n) chunk : go (n - size chunk) rest
drop n text | n <= 0 = text
drop _ (Chunks []) = empty
drop n (Chunks (chunk : rest))
  | n < size chunk = Chunks (Strict.drop (fromIntegral n) chunk : rest)
  | otherwise = drop (n - size chunk) (Chunks rest)

splitAt :: Int64 -> ByteString -> (ByteString, ByteString)
splitAt n text = (take n text, drop n text)

-- | Input is cut anew, since 'toChunks' must not show how the bytes arrived.
recut :: ByteString -> [Strict.ByteString]
recut text
  | null text = []
  | otherwise = case splitAt (fromIntegral chunkBytes) text of (now, later) -> toStrict now : recut later

getContents :: IO ByteString
getContents = hGetContents (Stdin inputChunk)

hGetContents :: Handle -> IO ByteString
hGetContents handle = Chunks . recut . fromChunks <$> reading inputPieces handle

readFile :: FilePath -> IO ByteString
readFile path = Chunks . recut . Chunks <$> rawPieces path

interact :: (ByteString -> ByteString) -> IO ()
interact respond = getContents >>= putStr . respond

putStr :: ByteString -> IO ()
putStr = mapM_ Strict.putStr . toChunks

hPut, hPutStr :: Handle -> ByteString -> IO ()
hPut handle = mapM_ (Strict.hPut handle) . toChunks
hPutStr = hPut

writeFile, appendFile :: FilePath -> ByteString -> IO ()
writeFile path = writeWith WriteMode path . putStr
appendFile path = writeWith AppendMode path . putStr

intercalate :: ByteString -> [ByteString] -> ByteString
intercalate between = concat . List.intersperse between

tail :: Located => ByteString -> ByteString
tail = maybe (error "Data.ByteString.Lazy.tail: empty ByteString") snd . uncons

isPrefixOf :: ByteString -> ByteString -> Bool
isPrefixOf a b = unpack a `List.isPrefixOf` unpack b

head, last :: Located => ByteString -> Word8
head = maybe (error "Data.ByteString.Lazy.head: empty ByteString") fst . uncons
last text = if null text then error "Data.ByteString.Lazy.last: empty ByteString" else Strict.last (List.last (toChunks text))

all, any :: (Word8 -> Bool) -> ByteString -> Bool
all p = List.all (Strict.all p) . toChunks
any p = List.any (Strict.any p) . toChunks

elem :: Word8 -> ByteString -> Bool
elem byte = any (== byte)

replicate :: Int64 -> Word8 -> ByteString
replicate n byte = take n (Chunks (repeat (Strict.replicate (fromIntegral (max 1 (min n 4080))) byte)))

reverse, copy :: ByteString -> ByteString
reverse = Chunks . List.reverse . List.map Strict.reverse . toChunks
copy = Chunks . List.map Strict.copy . toChunks

span, break :: (Word8 -> Bool) -> ByteString -> (ByteString, ByteString)
span p = spanChunks (Strict.span p)
break p = span (not . p)

takeWhile, dropWhile :: (Word8 -> Bool) -> ByteString -> ByteString
takeWhile p = fst . span p
dropWhile p = snd . span p
