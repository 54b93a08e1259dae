-- | The type of lazy strings of bytes. Its instances are in "Data.ByteString.Lazy".
module Lazuli.Chunks (ByteString (..)) where

import qualified Data.ByteString as Strict

-- | No chunk is empty.
newtype ByteString = Chunks [Strict.ByteString]
