{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE FlexibleContexts #-}

-- | Values as bytes, in the format of the package `binary`. There are instances for integers of fixed size, `Bool`,
-- `()`, pairs, triples, lists, `Maybe`, `Either`, sets, maps and arrays. Any other must define `put` and `get`.
module Data.Binary
  (Binary (..), Get, Put, putWord8, getWord8, encode, decode, encodeFile, decodeFile, module Data.Word) where

import Control.Monad (ap, liftM)
import Data.Array.Unboxed
import Data.Bits (shiftL, (.|.))
import qualified Data.ByteString as Strict
import Data.ByteString.Builder
import qualified Data.ByteString.Lazy as Lazy
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import qualified Data.Map as Map
import qualified Data.Set as Set
import Data.Word
import Lazuli.Chunks (ByteString (..))

data PutM a = PutM Builder a

type Put = PutM ()

instance Functor PutM where
  fmap = liftM

instance Applicative PutM where
  pure = PutM mempty
  (<*>) = ap
  a *> b = a >>= const b

instance Monad PutM where
  PutM before x >>= f = let PutM after y = f x in PutM (before <> after) y

instance Semigroup a => Semigroup (PutM a) where
  a <> b = (<>) <$> a <*> b

instance Monoid a => Monoid (PutM a) where
  mempty = pure mempty

newtype Get a = Get (Lazy.ByteString -> Int -> Got a)

-- | With the input and the position after it.
data Got a = Got Lazy.ByteString !Int a

instance Functor Get where
  fmap = liftM

instance Applicative Get where
  pure x = Get (\text at -> Got text at x)
  (<*>) = ap

instance Monad Get where
  Get first >>= f = Get (\text at -> case first text at of Got left next x -> case f x of Get rest -> rest left next)

instance MonadFail Get where
  fail problem = Get (\_ at -> failAt at problem)

failAt :: Int -> String -> a
failAt at problem = errorWithoutStackTrace ("Data.Binary.Get.runGet at position " ++ show at ++ ": " ++ problem)

class Binary a where
  put :: a -> Put
  put = underived
  get :: Get a
  get = underived

underived :: a
underived = errorWithoutStackTrace "unsupported feature: Binary through Generic. Define put and get in the instance"

encode :: Binary a => a -> Lazy.ByteString
encode x = case put x of PutM bytes _ -> toLazyByteString bytes

decode :: Binary a => Lazy.ByteString -> a
decode text = case get of Get parse -> case parse text 0 of Got _ _ x -> x

encodeFile :: Binary a => FilePath -> a -> IO ()
encodeFile path = Lazy.writeFile path . encode

decodeFile :: Binary a => FilePath -> IO a
decodeFile path = Lazy.readFile path >>= \text -> pure $! decode text

putWord8 :: Word8 -> Put
putWord8 = put

getWord8 :: Get Word8
getWord8 = get

emit :: Builder -> Put
emit bytes = PutM bytes ()

-- | So many bytes, the highest first.
number :: Num a => Int -> Get a
{-# INLINE number #-}
number n = bytesAsInt n >>= \word -> pure $! fromIntegral word

bytesAsInt :: Int -> Get Int
bytesAsInt n = Get (\(Chunks chunks) at -> go at n 0 chunks)
  where
    go !at !_ !_ [] = failAt at "not enough bytes"
    go at missing high (chunk : later)
      | Strict.length chunk > missing = let !rest = Strict.drop missing chunk in Got (Chunks (rest : later)) (at + n) word
      | Strict.length chunk == missing = Got (Chunks later) (at + n) word
      | otherwise = go at (missing - Strict.length chunk) word later
      where
        !word = Strict.foldl' (\above byte -> shiftL above 8 .|. fromIntegral byte) high (Strict.take missing chunk)

instance Binary Word8 where
  put = emit . word8
  get = number 1

instance Binary Word16 where
  put = emit . word16BE
  get = number 2

instance Binary Word32 where
  put = emit . word32BE
  get = number 4

instance Binary Word64 where
  put = emit . word64BE
  get = number 8

instance Binary Word where
  put = emit . word64BE . fromIntegral
  get = number 8

instance Binary Int8 where
  put = emit . int8
  get = number 1

instance Binary Int16 where
  put = emit . int16BE
  get = number 2

instance Binary Int32 where
  put = emit . int32BE
  get = number 4

instance Binary Int64 where
  put = emit . int64BE
  get = number 8

instance Binary Int where
  put = emit . int64BE . fromIntegral
  get = number 8

instance Binary () where
  put () = pure ()
  get = pure ()

instance Binary Bool where
  put truth = putWord8 (if truth then 1 else 0)
  get = getWord8 >>= \tag -> if tag < 2 then pure (tag == 1) else fail (show tag ++ " is not a Bool")

instance (Binary a, Binary b) => Binary (a, b) where
  put (a, b) = put a >> put b
  get = (,) <$> get <*> get

instance (Binary a, Binary b, Binary c) => Binary (a, b, c) where
  put (a, b, c) = put a >> put b >> put c
  get = (,,) <$> get <*> get <*> get

instance Binary a => Binary (Maybe a) where
  put = maybe (putWord8 0) (\x -> putWord8 1 >> put x)
  get = getWord8 >>= \tag -> if tag == 0 then pure Nothing else Just <$> get

instance (Binary a, Binary b) => Binary (Either a b) where
  put = either (\x -> putWord8 0 >> put x) (\x -> putWord8 1 >> put x)
  get = getWord8 >>= \tag -> if tag == 0 then Left <$> get else Right <$> get

instance Binary a => Binary [a] where
  put items = counted (length items) items
  get = get >>= \n -> go (n :: Int) []
    where
      go 0 found = pure (reverse found)
      go n found = get >>= \ !x -> go (n - 1) (x : found)

counted :: Binary a => Int -> [a] -> Put
counted n items = put n >> emit (mconcat [bytes | PutM bytes _ <- map put items])

instance Binary a => Binary (Set.Set a) where
  put set = counted (Set.size set) (Set.toAscList set)
  get = Set.fromDistinctAscList <$> get

instance (Binary k, Binary v) => Binary (Map.Map k v) where
  put entries = counted (Map.size entries) (Map.toAscList entries)
  get = Map.fromDistinctAscList <$> get

instance Binary IntSet.IntSet where
  put = put . IntSet.toAscList
  get = IntSet.fromList <$> get

instance Binary v => Binary (IntMap.IntMap v) where
  put = put . IntMap.toAscList
  get = IntMap.fromList <$> get

instance (Binary i, Ix i, Binary e) => Binary (Array i e) where
  put items = put (bounds items) >> counted (rangeSize (bounds items)) (elems items)
  get = listArray <$> get <*> get

instance (Binary i, Ix i, Binary e, IArray UArray e) => Binary (UArray i e) where
  put items = put (bounds items) >> counted (rangeSize (bounds items)) (elems items)
  get = listArray <$> get <*> get
