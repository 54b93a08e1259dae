{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Conversion between strings and UTF-8, and failure with a message.
module Lazuli.Text
  ( unpackString, unpackArgument, equalStrings, decodeChunks, decodeFrom, inputChar, isSurrogate, packString
  , packPath, failAt, error, errorWithoutStackTrace, undefined, callSite
  ) where

import Lazuli.Base
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Stack

-- | For literals, which may hold surrogates.
unpackString :: Bytes -> String
{-# NOINLINE unpackString #-}
unpackString bytes = unpackWith (\_ -> True) bytes

-- | As in GHC, a byte that is no part of a character becomes a surrogate, from U+DC80 up.
unpackArgument :: Bytes -> String
{-# NOINLINE unpackArgument #-}
unpackArgument bytes = unpackWith (\c -> not (isSurrogate c)) bytes

unpackWith :: (Char -> Bool) -> Bytes -> String
{-# INLINE unpackWith #-}
unpackWith isAllowed bytes = go 0
  where
    go !at
      | at >= bytesLength bytes = []
      | indexByte bytes at < 0x80 = asciiRun bytes at go
      | otherwise = decodeChar (\_ -> newBytes 0) 0 bytes at escaped $ \c _ _ end ->
          if isAllowed c then c : go end else escaped
      where
        escaped = unsafeChr (0xdc00 + indexByte bytes at) : go (at + 1)

isSurrogate :: Char -> Bool
{-# INLINE isSurrogate #-}
isSurrogate c = ltUnsigned (ord c - 0xd800) 0x800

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
  | indexByte bytes at < 0x80 = asciiRun bytes at (decodeFrom chunk number bytes)
  | otherwise = inputChar chunk number bytes at (\c n current end -> c : decodeFrom chunk n current end)

-- | A run of ASCII is decoded at once, which saves a thunk for each character. The function is given its end.
asciiRun :: Bytes -> Int -> (Int -> String) -> String
{-# INLINE asciiRun #-}
asciiRun bytes at later = let !end = asciiEnd (at + 1) in prepend (end - 1) (later end)
  where
    asciiEnd i
      | i < bytesLength bytes && i - at < 256 && indexByte bytes i < 0x80 = asciiEnd (i + 1)
      | otherwise = i
    prepend i rest
      | i < at = rest
      | otherwise = let !c = unsafeChr (indexByte bytes i) in prepend (i - 1) (c : rest)

-- | As 'decodeChar', but it fails on all that is not UTF-8, surrogates too.
inputChar :: (Int -> Bytes) -> Int -> Bytes -> Int -> (Char -> Int -> Bytes -> Int -> r) -> r
{-# INLINE inputChar #-}
inputChar chunk number bytes at found = decodeChar chunk number bytes at malformed $ \c n current end ->
  if isSurrogate c then malformed else found c n current end

-- | Gives the character that starts at a byte of a numbered chunk, and the place after it, to the function.
decodeChar :: (Int -> Bytes) -> Int -> Bytes -> Int -> r -> (Char -> Int -> Bytes -> Int -> r) -> r
{-# INLINE decodeChar #-}
decodeChar chunk number bytes at bad found
  | lead < 0x80 = continue 0 0 lead number bytes (at + 1)
  | lead < 0xc2 || lead > 0xf4 = bad
  | lead < 0xe0 = continue 1 0x80 (andInt lead 0x1f) number bytes (at + 1)
  | lead < 0xf0 = continue 2 0x800 (andInt lead 0x0f) number bytes (at + 1)
  | otherwise = continue 3 0x10000 (andInt lead 0x07) number bytes (at + 1)
  where
    lead = indexByte bytes at
    continue !missing !least !code !n !current !i
      | missing == (0 :: Int) = if code < least || code > 0x10ffff then bad else found (unsafeChr code) n current i
      | i >= bytesLength current =
          let next = chunk (n + 1) in if bytesLength next == 0 then bad else continue missing least code (n + 1) next 0
      | andInt byte 0xc0 /= 0x80 = bad
      | otherwise = continue (missing - 1) least (code * 64 + andInt byte 0x3f) n current (i + 1)
      where
        byte = indexByte current i

malformed :: a
{-# NOINLINE malformed #-}
malformed = error "the input is not valid UTF-8"

packString :: String -> Bytes
{-# NOINLINE packString #-}
packString string = packBytes (foldr (\c rest -> encode (ord c) rest) [] string)

-- | Undoes 'unpackArgument'.
packPath :: String -> Bytes
packPath path = packBytes (foldr (\c rest -> escapeOrEncode (ord c) rest) [] path)
  where
    escapeOrEncode code rest = if ltUnsigned (code - 0xdc80) 0x80 then code - 0xdc00 : rest else encode code rest

packBytes :: [Int] -> Bytes
packBytes encoded = let !empty = newBytes (count 0 encoded) in fill 0 encoded empty
  where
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

-- | The message ends with the stack, if that is not empty.
failWithStack :: HasCallStack => Bytes -> String -> a
{-# NOINLINE failWithStack #-}
{-# SPECIALIZE failWithStack :: Bytes -> String -> a = failAt #-}
failWithStack place message = case abridged givenStack of
  [] -> failAt place message
  calls -> failAt place (foldr (:) ('\n' : calls) message)

-- | What the compiler puts on a stack. It does not know where a call ends.
callSite :: String -> String -> String -> Int -> Int -> (String, SrcLoc)
{-# NOINLINE callSite #-}
callSite name home file line column = (name, SrcLoc "main" home file line column end end)
  where
    end = error "unsupported feature: where a call ends (`srcLocEndLine` and `srcLocEndCol`)"

error :: (Located, HasCallStack) => String -> a
{-# INLINE error #-}
error message = failWithStack site message

errorWithoutStackTrace :: String -> a
errorWithoutStackTrace message = error message

undefined :: (Located, HasCallStack) => a
{-# NOINLINE undefined #-}
undefined = error "Prelude.undefined"
