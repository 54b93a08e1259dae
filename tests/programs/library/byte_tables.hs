import Data.Array.Unboxed
import Data.Binary
import qualified Data.ByteString as B
import Data.ByteString.Builder
import qualified Data.ByteString.Lazy as L
import Data.ByteString.Unsafe
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import qualified Data.Map as Map
import qualified Data.Set as Set
import System.IO (stdout)

data Tree = Leaf | Fork Tree Int16 Tree deriving (Eq)

instance Binary Tree where
  put Leaf = putWord8 0
  put (Fork l x r) = putWord8 1 <> put l <> put x <> put r
  get = getWord8 >>= \tag -> if tag == 0 then pure Leaf else Fork <$> get <*> get <*> get

coded :: (Binary a, Eq a) => a -> IO ()
coded x = print (L.unpack (encode x), decode (encode x) == x)

main :: IO ()
main = do
  let upTo n i = if i < n then Just (fromIntegral (i * i), i + 1) else Nothing :: Maybe (Word8, Int)
      t = B.unfoldr (upTo 200) 0
      s = B.take 9 (B.drop 12 t)
  print [B.unfoldrN n (upTo 3) 0 | n <- [-1 .. 4]]
  print (B.length t, B.index t 17, unsafeIndex t 199, B.maximum t, B.minimum s, B.count 0 t, B.elemIndex 33 t)
  print (B.uncons s, B.unsnoc s, B.head s, B.last s, B.find odd s, B.findIndex (== 0) s, B.any even s, B.all even s)
  print (B.map (+ 200) s, B.filter odd s, B.concatMap (B.replicate 2) s, 255 `B.cons` B.singleton 1, s `B.snoc` 7)
  print (B.span (> 0) s, B.break odd s, B.spanEnd (> 0) s, B.split 0 s, B.zip s t, B.foldr (:) [] s, B.foldl (-) 0 s)
  print (and [B.unpack (a <> b) == B.unpack a ++ B.unpack b | i <- [0 .. 17], j <- [0 .. 17], let a = B.take i t, let b = B.drop j t])
  let l = L.fromChunks [s, B.empty, B.pack [1, 2, 3]]
  print ([L.splitAt n l | n <- [-1, 0, 3, 9, 10, 99]], L.length l, L.index l 10, L.uncons l, L.toChunks l, L.count 0 l)
  print (L.take 5 (L.pack (cycle [1, 2])), l == L.fromStrict (L.toStrict l), compare l (L.map succ l), L.filter odd l)
  print (toLazyByteString (mconcat [word8 200, word16LE 258, word16BE 258, word32LE 70000, word32BE maxBound, word64LE 5]))
  print (toLazyByteString (mconcat [word64BE (2 ^ 63 + 129), int8 (-1), int16BE (-2), int32LE (-3), int64BE minBound]))
  print (toLazyByteString (stringUtf8 "a\233\8364\128512" <> char7 '\233' <> char8 '\489' <> byteString s <> lazyByteString l))
  print (L.foldl' (\h b -> 31 * h + fromIntegral b) (0 :: Int) (toLazyByteString (foldMap (\i -> word8 1 <> int32BE i) [1 .. 30000])))
  print (L.take 4 (toLazyByteString (foldMap intDec [9 ..])))
  hPutBuilder stdout (integerDec (2 ^ 70) <> string7 " " <> intDec (-4) <> char7 '\n')
  coded (-1 :: Int8, 513 :: Word16, [Just True, Nothing])
  coded [Left (), Right (-5 :: Int32, 7 :: Word)]
  coded (Map.fromList [(1 :: Word8, Set.fromList [False, True])], IntMap.singleton (-1) (IntSet.fromList [2, -2]))
  coded (listArray (0, 8) (B.unpack s) :: UArray Int Word8, listArray (False, True) [1, 2] :: Array Bool Word32)
  coded (Fork Leaf (-3) (Fork Leaf 4 Leaf))
  print (unsafeHead s, unsafeTail s, unsafeTake 2 s, unsafeDrop 7 s)
  print (toLazyByteString (mconcat [int16LE (-2), int64LE (-9), string8 "\233", charUtf8 maxBound, int64Dec minBound, wordDec maxBound]))
  L.hPut stdout (toLazyByteString (word8Dec 255 <> word64Dec 77)) >> B.hPut stdout (B.singleton 10)
  mapM_ (\path -> decodeFile path >>= \x -> print (x :: Int)) []
