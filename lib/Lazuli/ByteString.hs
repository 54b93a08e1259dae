{-# LANGUAGE BangPatterns #-}

-- | Slices of bytes, and reading and writing them without decoding.
module Lazuli.ByteString
  ( ByteString (..), byteAt, slice, whole, fromBytes, concatenate, copyTo
  , rawContents, rawLine, rawFile, rawPieces, inputPieces, putRaw, logRaw
  ) where

import Lazuli.IO
import Lazuli.Prim

-- | The offset and the length.
data ByteString = Slice !Bytes !Int !Int

byteAt :: ByteString -> Int -> Int
{-# INLINE byteAt #-}
byteAt (Slice bytes offset _) i = indexByte bytes (offset + i)

-- | From one position up to another, both in range.
slice :: Int -> Int -> ByteString -> ByteString
{-# INLINE slice #-}
slice from to (Slice bytes offset _) = Slice bytes (offset + from) (to - from)

whole :: Bytes -> ByteString
whole bytes = Slice bytes 0 (bytesLength bytes)

-- | From a list of at most so many, which is read once and so need never be in memory.
fromBytes :: Int -> [Int] -> ByteString
{-# NOINLINE fromBytes #-}
fromBytes most values = let !empty = newBytes most in fill 0 values empty
  where
    fill !i [] !bytes = Slice bytes 0 i
    fill i (byte : rest) bytes = let !written = writeByte bytes i (andInt byte 0xff) in fill (i + 1) rest written

concatenate :: [ByteString] -> ByteString
concatenate [one] = one
concatenate pieces = joined pieces

joined :: [ByteString] -> ByteString
{-# NOINLINE joined #-}
joined pieces = let !empty = newBytes (sum [n | Slice _ _ n <- pieces]) in whole (fill 0 pieces empty)
  where
    fill !_ [] !bytes = bytes
    fill at (piece@(Slice _ _ n) : rest) bytes = let !written = copyTo at piece bytes in fill (at + n) rest written

-- | A word at a time, if both sides are aligned.
copyTo :: Int -> ByteString -> Bytes -> Bytes
{-# INLINE copyTo #-}
copyTo at piece@(Slice source offset n) start = if andInt (orInt at offset) 7 == 0 then wide 0 start else narrow 0 start
  where
    wide !i !target
      | i + 8 > n = narrow i target
      | otherwise = let !written = write64 target (quot (at + i) 8) (index64 source (quot (offset + i) 8)) in wide (i + 8) written
    narrow !i !target
      | i == n = target
      | otherwise = let !written = writeByte target (at + i) (byteAt piece i) in narrow (i + 1) written

chunksFrom :: (Int -> Bytes) -> Int -> [ByteString]
chunksFrom chunk number = case chunk number of
  bytes -> if bytesLength bytes == 0 then [] else whole bytes : chunksFrom chunk (number + 1)

rawContents :: Source -> IO ByteString
rawContents source = inputPieces source >>= \pieces -> pure $! concatenate pieces

-- | The rest of the input, which is read only as far as it is demanded.
inputPieces :: Source -> IO [ByteString]
inputPieces source = action $ \token input state -> case input of
  Taken -> taken
  _ -> Outcome token Taken state $ atNextByte source token input $ \number bytes at ->
    restOf bytes at : if bytesLength bytes == 0 then [] else chunksFrom source (number + 1)

restOf :: Bytes -> Int -> ByteString
restOf bytes at = Slice bytes at (bytesLength bytes - at)

rawLine :: Source -> IO ByteString
{-# INLINE rawLine #-}
rawLine source = action $ \token input state ->
  let search pieces !number !bytes !from !at
        | at < bytesLength bytes && indexByte bytes at /= 10 = search pieces number bytes from (at + 1)
        | at < bytesLength bytes = finish (Undecoded number bytes (at + 1))
        | bytesLength bytes > 0 = search (piece : pieces) (number + 1) (source (number + 1)) 0 0
        | null pieces = error "Data.ByteString.getLine: end of file"
        | otherwise = finish (Undecoded number bytes at)
        where
          piece = Slice bytes from (at - from)
          finish rest = Outcome token rest state $! concatenate (reverse (piece : pieces))
   in atNextByte source token input (\number bytes at -> search [] number bytes at at)

rawFile :: FilePath -> IO ByteString
rawFile path = fileChunks path >>= \first -> pure $! whole (wholeFile first)

foreign import prim "NoteFile" noteFile :: Bytes -> a -> Bytes

-- | Stored data is mapped, if the node has a copy. Otherwise each chunk is copied to its place as it comes, so the
-- file is in memory once. It may have changed its size.
wholeFile :: Int -> Bytes
{-# NOINLINE wholeFile #-}
wholeFile first
  | bytesLength found == expected = noteFile found (wholeFile first)
  | otherwise = found
  where
    !found = case fileChunk (first + 0xfffffffe) of
      mapped | bytesLength mapped > 0 -> mapped
             | otherwise -> let !empty = newBytes expected in fill 0 first empty
    expected = index64 (fileChunk (first + 0xffffffff)) 0
    fill !at !number !bytes = case whole (fileChunk number) of
      piece@(Slice _ _ n)
        | n == 0 && at == expected -> bytes
        | n == 0 || at + n > expected ->
            let !start = Slice bytes 0 at
             in case joined (start : if n == 0 then [] else piece : chunksFrom fileChunk (number + 1)) of Slice resized _ _ -> resized
        | otherwise -> let !written = copyTo at piece bytes in fill (at + n) (number + 1) written

rawPieces :: FilePath -> IO [ByteString]
rawPieces path = fmap (chunksFrom fileChunk) (fileChunks path)

putRaw, logRaw :: ByteString -> IO ()
putRaw (Slice bytes offset n) = output (go offset n)
  where
    go !at !left !token
      | left == bytesLength bytes && left <= piece = emitBytes bytes token
      | left <= piece = emit at left token
      | otherwise = go (at + piece) (left - piece) $! emit at piece token
    emit at count token = let !empty = newBytes count in emitBytes (moveBytes empty 0 bytes at count) token
    piece = 2048
logRaw text = case joined [text] of Slice bytes _ _ -> output (emitLog bytes)
