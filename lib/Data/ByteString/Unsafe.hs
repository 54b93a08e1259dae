-- | These check their bounds all the same.
module Data.ByteString.Unsafe (unsafeIndex, unsafeHead, unsafeTail, unsafeTake, unsafeDrop) where

import Data.ByteString (ByteString)
import qualified Data.ByteString as Strict
import Data.Word (Word8)
import Lazuli.Base (Located)

unsafeIndex :: Located => ByteString -> Int -> Word8
{-# INLINE unsafeIndex #-}
unsafeIndex text i = Strict.index text i

unsafeHead :: Located => ByteString -> Word8
unsafeHead text = Strict.head text

unsafeTail :: Located => ByteString -> ByteString
unsafeTail text = Strict.tail text

unsafeTake, unsafeDrop :: Int -> ByteString -> ByteString
unsafeTake = Strict.take
unsafeDrop = Strict.drop
