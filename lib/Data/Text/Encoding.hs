-- | Between text and bytes.
module Data.Text.Encoding (encodeUtf8, decodeUtf8, decodeLatin1) where

import qualified Data.ByteString.Char8 as Bytes
import Data.Maybe (fromMaybe)
import Lazuli.Base (Located)
import Lazuli.Utf8

encodeUtf8 :: Text -> Bytes.ByteString
encodeUtf8 = encoded

decodeUtf8 :: Located => Bytes.ByteString -> Text
decodeUtf8 = fromMaybe (error "Data.Text.Encoding.decodeUtf8: the bytes are not valid UTF-8") . decoded

decodeLatin1 :: Bytes.ByteString -> Text
decodeLatin1 bytes = packAbout (Bytes.length bytes) (Bytes.unpack bytes)
