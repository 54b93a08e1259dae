{-# LANGUAGE BangPatterns #-}

-- | The type Text. Its bytes are always valid UTF-8, so they are searched and compared without being decoded.
module Lazuli.Utf8 where

import Control.DeepSeq (NFData (..), rwhnf)
import Data.List (foldl')
import Lazuli.Base (IsString (..), build, oneShot)
import Lazuli.ByteString (ByteString (..))
import qualified Lazuli.Format as Format
import Lazuli.Hash
import Lazuli.Monad (Semigroup (..), stimesMonoid)
import Lazuli.Prim
import Lazuli.Text (isSurrogate)

-- | The bytes from one position up to another.
data Text = Text !Bytes !Int !Int

byteCount :: Text -> Int
{-# INLINE byteCount #-}
byteCount (Text _ from to) = to - from

isTrailing :: Int -> Bool
{-# INLINE isTrailing #-}
isTrailing byte = andInt byte 0xc0 == 0x80

widthOf :: Int -> Int
{-# INLINE widthOf #-}
widthOf code
  | code < 0x80 = 1
  | code < 0x800 = 2
  | otherwise = if code < 0x10000 then 3 else 4

-- | Gives the character that starts at a position, and the position after it, to the function.
charAt :: Bytes -> Int -> (Char -> Int -> r) -> r
{-# INLINE charAt #-}
charAt bytes at found = if lead < 0x80 then done lead 1 else let !code = wideAt bytes at in done code (widthOf code)
  where
    !lead = indexByte bytes at
    done !code !width = let !after = at + width in found (unsafeChr code) after

wideAt :: Bytes -> Int -> Int
{-# NOINLINE wideAt #-}
wideAt !bytes !at = foldl' add (andInt lead (shiftRight 0x7f width)) [at + 1 .. at + width - 1]
  where
    lead = indexByte bytes at
    width = leadingOnes lead
    add code place = code * 64 + andInt (indexByte bytes place) 0x3f

leadingOnes :: Int -> Int
leadingOnes byte = leadingZeros (xorInt byte 0xff) - 56

-- | Where the character before a position starts.
previous :: Bytes -> Int -> Int
{-# INLINE previous #-}
previous bytes at = until (\place -> not (isTrailing (indexByte bytes place))) (subtract 1) (at - 1)

-- | Nothing, unless the bytes are UTF-8.
decoded :: ByteString -> Maybe Text
decoded input = case decodedPrefix input of (text, Slice _ _ left) -> if left == 0 then Just text else Nothing

-- | The longest valid start, and the rest.
decodedPrefix :: ByteString -> (Text, ByteString)
decodedPrefix (Slice bytes from size) = let !end = go from in (Text bytes from end, Slice bytes end (to - end))
  where
    !to = from + size
    go !at
      | at == to = at
      | indexByte bytes at < 0x80 = go (at + 1)
      | width < 2 || width > min 4 (to - at) = at
      | not (all (isTrailing . indexByte bytes) [at + 1 .. at + width - 1]) = at
      | widthOf code /= width || code > 0x10ffff || isSurrogate (unsafeChr code) = at
      | otherwise = go (at + width)
      where
        width = leadingOnes (indexByte bytes at)
        code = wideAt bytes at

encoded :: Text -> ByteString
encoded (Text bytes from to) = Slice bytes from (to - from)

-- Lists

unpack, backwards :: Text -> String
{-# INLINE unpack #-}
{-# INLINE backwards #-}
unpack text = build $ \more end -> case text of
  Text bytes from to ->
    let go !at = if at >= to then end else charAt bytes at (\ !c after -> more c (go after)) in go from
backwards text = build $ \more end -> case text of
  Text bytes from to ->
    let go !at =
          if at <= from then end else let !start = previous bytes at in charAt bytes start (\ !c _ -> more c (go start))
     in go to

-- | Takes a guess at the number of bytes.
packAbout :: Int -> String -> Text
{-# INLINE packAbout #-}
packAbout size string = let !start = newBytes size in foldr step finish string 0 start
  where
    {-# INLINE step #-}
    step c next = oneShot $ \ !at -> oneShot $ \ !bytes ->
      if ord c < 0x80 && at < bytesLength bytes
        then next (at + 1) $! writeByte bytes at (ord c)
        else next (at + widthOf (ord c)) $! writeChar at c bytes
    finish !used = oneShot (\ !bytes -> trimmed used bytes)

trimmed :: Int -> Bytes -> Text
trimmed !used !bytes = Text (if bytesLength bytes > 2 * used + 32 then resized used bytes else bytes) 0 used

resized :: Int -> Bytes -> Bytes
resized !size !bytes = moveBytes (newBytes size) 0 bytes 0 size

-- | Makes room if it must. A surrogate becomes U+FFFD, which is as wide.
writeChar :: Int -> Char -> Bytes -> Bytes
{-# NOINLINE writeChar #-}
writeChar !at !c !bytes
  | at + width > bytesLength bytes = writeChar at c $! resized (2 * at + 8) bytes
  | width == 1 = writeByte bytes at (ord c)
  | otherwise = go (width - 1) (if isSurrogate c then 0xfffd else ord c) bytes
  where
    !width = widthOf (ord c)
    go 0 !code !target = writeByte target at (andInt 0xff (shiftRight 0xf00 width) + code)
    go n code target = go (n - 1) (shiftRight code 6) $! writeByte target (at + n) (0x80 + andInt code 0x3f)

-- Whole texts

joined :: [Text] -> Text
joined texts = case filter (\text -> byteCount text > 0) texts of
  [one] -> one
  pieces -> go 0 pieces $! newBytes (sum (map byteCount pieces))
  where
    go !at [] !target = Text target 0 at
    go at (piece : rest) target = go (at + byteCount piece) rest $! place at piece target

place :: Int -> Text -> Bytes -> Bytes
{-# INLINE place #-}
place at (Text bytes from to) target = moveBytes target at bytes from (to - from)

-- | How many bytes are the same at the start of both.
sharedBytes :: Text -> Text -> Int
sharedBytes a@(Text these i _) b@(Text those j _) = go 0
  where
    !most = min (byteCount a) (byteCount b)
    go !at = if at < most && indexByte these (i + at) == indexByte those (j + at) then go (at + 1) else at

-- | Where the first, which is not empty, next starts in the second; or that one's end. Only a place where its last byte
-- fits is tried, and a byte that it cannot hold is passed by its whole length.
search :: Text -> Text -> Int
search needle@(Text wanted first end) (Text bytes from to) = go (from + size - 1)
  where
    !size = end - first
    !final = indexByte wanted (end - 1)
    !held = foldl' (\set at -> orInt set (bitFor (indexByte wanted at))) 0 [first .. end - 1]
    bitFor byte = shiftLeft 1 (andInt byte 63)
    go !at
      | at >= to = to
      | byte == final && (size == 1 || sharedBytes needle (Text bytes (at + 1 - size) to) == size) = at + 1 - size
      | size > 2 && andInt held (bitFor byte) == 0 = go (at + size)
      | otherwise = go (at + 1)
      where
        byte = indexByte bytes at

instance Eq Text where
  a == b = byteCount a == byteCount b && sharedBytes a b == byteCount a

instance Ord Text where
  compare a@(Text these i _) b@(Text those j _)
    | at == byteCount a || at == byteCount b = compare (byteCount a) (byteCount b)
    | otherwise = compare (indexByte these (i + at)) (indexByte those (j + at))
    where
      !at = sharedBytes a b

instance Show Text where
  showsPrec _ text = shows (unpack text)

instance Read Text where
  readsPrec precedence string = [(fromString found, rest) | (found, rest) <- readsPrec precedence string]

instance Format.PrintfArg Text where
  argument text = Format.Text (unpack text)

instance IsString Text where
  fromString string = packAbout (length string) string

instance Semigroup Text where
  a <> b
    | byteCount a == 0 = b
    | byteCount b == 0 = a
    | otherwise =
        let !size =
              byteCount a + byteCount b; !front = place 0 a (newBytes size) in Text (place (byteCount a) b front) 0 size
  stimes = stimesMonoid

instance Monoid Text where
  mempty = Text (newBytes 0) 0 0
  mconcat = joined

instance NFData Text where
  rnf = rwhnf

-- | GHC hashes the length and the bytes of UTF-16.
instance Hashable Text where
  hashWithSalt salt text@(Text bytes from to) = ascii (mix salt (to - from)) from
    where
      ascii !code !at
        | at >= to = code
        | indexByte bytes at < 0x80 = ascii (mixUnit code (indexByte bytes at)) (at + 1)
        | otherwise = let units = utf16 (unpack text) in foldl' mixUnit (mix salt (length units)) units

mixUnit :: Int -> Int -> Int
mixUnit salt unit = mix (mix salt (andInt unit 0xff)) (shiftRight unit 8)

utf16 :: String -> [Int]
utf16 = concatMap (unitsOf . ord)
  where
    unitsOf code = if code < 0x10000 then [code] else [0xd7c0 + shiftRight code 10, 0xdc00 + andInt code 0x3ff]
