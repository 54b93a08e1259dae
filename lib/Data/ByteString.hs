-- | Only the type. Its functions are in "Data.ByteString.Char8".
module Data.ByteString (ByteString) where

import Data.ByteString.Char8 (ByteString)
