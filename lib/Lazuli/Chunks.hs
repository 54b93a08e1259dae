-- | The type of lazy strings of bytes. Its instances are in "Data.ByteString.Lazy".
module Lazuli.Chunks (ByteString (..), spanChunks) where

import qualified Data.ByteString as Strict

-- | No chunk is empty.
newtype ByteString = Chunks [Strict.ByteString]

-- | Given the same for a strict string.
spanChunks :: (Strict.ByteString -> (Strict.ByteString, Strict.ByteString)) -> ByteString -> (ByteString, ByteString)
{-# INLINE spanChunks #-}
spanChunks spanStrict (Chunks chunks) = go chunks
  where
    go [] = (Chunks [], Chunks [])
    go (chunk : rest) = case spanStrict chunk of
      (before, after)
        | Strict.null after -> let (Chunks more, end) = go rest in (Chunks (chunk : more), end)
        | otherwise -> (Chunks [before | not (Strict.null before)], Chunks (after : rest))
