-- Where a builder's chunks end, and that decoding reads only the chunks that it needs.
import Control.Monad
import Data.Binary
import qualified Data.ByteString as B
import Data.ByteString.Builder
import qualified Data.ByteString.Lazy as L
import Data.List (foldl')

text :: Int -> Builder
text n = byteString (B.pack (map fromIntegral [1 .. n]))

parts :: [Builder]
parts =
  [ mempty, word8 1, word16BE 2, word32LE 3, int64BE 4, charUtf8 'a', stringUtf8 "\955\8594", string7 "abc", intDec 7
  , int64Dec (-8), wordDec 9, word8Dec 1, word64Dec 2, lazyByteString (L.fromChunks [B.replicate n 1 | n <- [5, 9000, 7]])
  ]
    ++ map integerDec [5, 2 ^ 63, -(2 ^ 63), -(2 ^ 63) - 1, 10 ^ 35, 10 ^ 36, 7 ^ 99]
    ++ map text [0, 30, 8160, 8161]

summary :: Builder -> ([Int], Int)
summary builder = (map B.length (L.toChunks made), foldl' (\h b -> 31 * h + fromIntegral b) 0 (L.unpack made))
  where made = toLazyByteString builder

main :: IO ()
main = do
  forM_ parts $ \part -> do
    print [fst (summary (text n <> part <> word8 0)) | n <- 0 : 4020 : 4042 : 4043 : [4058 .. 4062] ++ [4072 .. 4080]]
    print (summary (part <> text 5000), summary (mconcat (replicate 9 (text 7000 <> part))))
  print (map B.length (L.toChunks (encode [1 .. 10000 :: Int])))
  print (decode (encode (True, [1 .. 10000 :: Int])) == (True, [1 .. 10000 :: Int]))
  print (decode (L.fromChunks (map B.singleton [1, 2, 3] ++ undefined)) :: (Word8, Word16))
  print (decode (L.fromChunks (repeat (B.pack [1, 2, 3]))) :: Word64)
