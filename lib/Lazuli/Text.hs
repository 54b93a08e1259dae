{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Conversion between strings and UTF-8, and failure with a message.
module Lazuli.Text
  ( unpackString, equalStrings, decodeChunks, decodeFrom, packString, failAt, error, errorWithoutStackTrace, undefined
  ) where

import Lazuli.Base
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim

unpackString :: Bytes -> String
{-# NOINLINE unpackString #-}
unpackString bytes = decodeFrom (\_ -> newBytes 0) 0 bytes 0

-- | For string patterns. A copy of the loop for each would make a long list of them slow to compile.
equalStrings :: String -> String -> Bool
{-# NOINLINE equalStrings #-}
equalStrings a b = a == b

-- | Lazily decodes numbered chunks, from the given one up to the first that is empty.
-- A character may straddle chunks.
decodeChunks :: (Int -> Bytes) -> Int -> String
decodeChunks chunk number
  | bytesLength bytes == 0 = []
  | otherwise = decodeFrom chunk number bytes 0
  where
    bytes = chunk number

decodeFrom :: (Int -> Bytes) -> Int -> Bytes -> Int -> String
{-# NOINLINE decodeFrom #-}
decodeFrom chunk !number !bytes !at
  | at >= bytesLength bytes = decodeChunks chunk (number + 1)
  | lead < 0x80 = let !end = asciiEnd (at + 1) in prependAscii (end - 1) (decodeFrom chunk number bytes end)
  | lead < 0xc2 = malformed
  | lead < 0xe0 = continue 1 0x80 (andInt lead 0x1f) number bytes (at + 1)
  | lead < 0xf0 = continue 2 0x800 (andInt lead 0x0f) number bytes (at + 1)
  | otherwise = continue 3 0x10000 (andInt lead 0x0f) number bytes (at + 1)
  where
    lead = indexByte bytes at

    -- A run of ASCII is decoded at once, which saves a thunk for each character.
    asciiEnd i
      | i < bytesLength bytes && i - at < 256 && indexByte bytes i < 0x80 = asciiEnd (i + 1)
      | otherwise = i
    prependAscii i rest
      | i < at = rest
      | otherwise = let !c = unsafeChr (indexByte bytes i) in prependAscii (i - 1) (c : rest)

    continue :: Int -> Int -> Int -> Int -> Bytes -> Int -> String
    continue !missing !least !code !n !current !i
      | missing == 0 =
          if code < least || code > 0x10ffff then malformed else unsafeChr code : decodeFrom chunk n current i
      | i >= bytesLength current =
          let next = chunk (n + 1)
           in if bytesLength next == 0 then malformed else continue missing least code (n + 1) next 0
      | andInt byte 0xc0 /= 0x80 = malformed
      | otherwise = continue (missing - 1) least (code * 64 + andInt byte 0x3f) n current (i + 1)
      where
        byte = indexByte current i

malformed :: a
{-# NOINLINE malformed #-}
malformed = error "the input or an argument is not valid UTF-8"

packString :: String -> Bytes
{-# NOINLINE packString #-}
packString string = let !empty = newBytes (count 0 encoded) in fill 0 encoded empty
  where
    encoded = foldr (\c rest -> encode (ord c) rest) [] string

    count :: Int -> [Int] -> Int
    count !n [] = n
    count n (_ : rest) = count (n + 1) rest

    fill !_ [] !bytes = bytes
    fill i (byte : rest) bytes = let !written = writeByte bytes i byte in fill (i + 1) rest written

encode :: Int -> [Int] -> [Int]
encode code rest
  | code < 0x80 = code : rest
  | code < 0x800 = 0xc0 + shiftRight code 6 : trailing 0 : rest
  | code < 0x10000 = 0xe0 + shiftRight code 12 : trailing 6 : trailing 0 : rest
  | otherwise = 0xf0 + shiftRight code 18 : trailing 12 : trailing 6 : trailing 0 : rest
  where
    trailing shift = 0x80 + andInt (shiftRight code shift) 0x3f

-- | Fails with a message that starts with a 'site'.
failAt :: Bytes -> String -> a
{-# NOINLINE failAt #-}
failAt place message = raise (packString (foldr (:) message (unpackString place)))

error :: Located => String -> a
{-# INLINE error #-}
error message = failAt site message

errorWithoutStackTrace :: String -> a
errorWithoutStackTrace message = error message

undefined :: Located => a
{-# NOINLINE undefined #-}
undefined = error "Prelude.undefined"
