-- | Text in chunks, which are made as they are needed. For other functions, use `toStrict`.
module Data.Text.Lazy
  ( Text, fromStrict, toStrict, fromChunks, toChunks, empty, singleton, pack, unpack, cons, uncons, append, concat
  , intercalate, null, length, map, filter, span, break, lines, words, unlines, unwords
  , head, splitAt, take, drop, takeWhile, dropWhile, foldl', foldr, all, any, isPrefixOf, toLower, toUpper, toCaseFold
  ) where

import Control.DeepSeq (NFData)
import Data.Char (isSpace)
import Data.Int (Int64)
import qualified Data.List as List
import qualified Data.Text as Strict
import Lazuli.Base (IsString (..))
import qualified Lazuli.Format as Format
import Lazuli.Hash
import Lazuli.Utf8 (mixUnit, utf16)
import Prelude hiding
  ( all, any, break, concat, drop, dropWhile, filter, foldr, head, length, lines, map, null, span, splitAt, take
  , takeWhile, unlines, unwords, words
  )

infixr 5 `cons`

-- | No chunk is empty.
newtype Text = Chunks [Strict.Text] deriving newtype (Semigroup, Monoid, NFData)

instance Eq Text where
  a == b = compare a b == EQ

instance Ord Text where
  compare (Chunks (a : as)) (Chunks (b : bs))
    | Just rest <- Strict.stripPrefix a b = compare (Chunks as) (prepend rest (Chunks bs))
    | Just rest <- Strict.stripPrefix b a = compare (prepend rest (Chunks as)) (Chunks bs)
    | otherwise = compare a b
  compare a b = compare (null b) (null a)

instance Show Text where
  showsPrec _ = shows . unpack

instance Format.PrintfArg Text where
  argument text = Format.Text (unpack text)

instance Hashable Text where
  hashWithSalt salt text = let units = utf16 (unpack text) in mix (List.foldl' mixUnit salt units) (List.length units)

instance IsString Text where
  fromString = pack

prepend :: Strict.Text -> Text -> Text
prepend chunk (Chunks rest) = Chunks (if Strict.null chunk then rest else chunk : rest)

fromStrict :: Strict.Text -> Text
fromStrict chunk = prepend chunk empty

toStrict :: Text -> Strict.Text
toStrict = Strict.concat . toChunks

fromChunks :: [Strict.Text] -> Text
fromChunks = List.foldr prepend empty

toChunks :: Text -> [Strict.Text]
toChunks (Chunks chunks) = chunks

empty :: Text
empty = Chunks []

singleton :: Char -> Text
singleton c = cons c empty

pack :: String -> Text
pack string =
  Chunks [Strict.pack (List.take 128 rest) | rest <- List.takeWhile (not . List.null) (iterate (List.drop 128) string)]

unpack :: Text -> String
unpack = concatMap Strict.unpack . toChunks

cons :: Char -> Text -> Text
cons = prepend . Strict.singleton

uncons :: Text -> Maybe (Char, Text)
{-# INLINE uncons #-}
uncons (Chunks []) = Nothing
uncons (Chunks (chunk : later)) = fmap (\(c, rest) -> (c, prepend rest (Chunks later))) (Strict.uncons chunk)

append :: Text -> Text -> Text
append = (<>)

concat, unlines, unwords :: [Text] -> Text
concat = mconcat
unlines = concat . concatMap (: [singleton '\n'])
unwords = intercalate (singleton ' ')

intercalate :: Text -> [Text] -> Text
intercalate separator = concat . List.intersperse separator

null :: Text -> Bool
null = List.null . toChunks

length :: Text -> Int64
length = fromIntegral . sum . List.map Strict.length . toChunks

map :: (Char -> Char) -> Text -> Text
{-# INLINE map #-}
map f text = Chunks (List.map (Strict.map f) (toChunks text))

filter :: (Char -> Bool) -> Text -> Text
{-# INLINE filter #-}
filter keep text = fromChunks (List.map (Strict.filter keep) (toChunks text))

span, break :: (Char -> Bool) -> Text -> (Text, Text)
{-# INLINE span #-}
{-# INLINE break #-}
span test text = go (toChunks text)
  where
    go [] = (empty, empty)
    go (chunk : later) = case Strict.span test chunk of
      (front, back)
        | Strict.null back -> let (more, rest) = go later in (prepend front more, rest)
        | otherwise -> (fromStrict front, Chunks (back : later))
break stop text = span (not . stop) text

lines, words :: Text -> [Text]
lines text =
  if null text then [] else let (line, rest) = break (== '\n') text in line : maybe [] (lines . snd) (uncons rest)
words text = case break isSpace (snd (span isSpace text)) of (word, rest) -> if null word then [] else word : words rest

head :: Text -> Char
head = maybe (error "Data.Text.Lazy.head: empty input") fst . uncons

splitAt :: Int64 -> Text -> (Text, Text)
splitAt n text | n <= 0 = (empty, text)
splitAt _ (Chunks []) = (empty, empty)
splitAt n (Chunks (chunk : later))
  | Strict.null back =
      let (Chunks more, rest) = splitAt (n - fromIntegral (Strict.length chunk)) (Chunks later)
       in (Chunks (chunk : more), rest)
  | otherwise = (Chunks [front], Chunks (back : later))
  where
    (front, back) = Strict.splitAt (fromIntegral n) chunk

take, drop :: Int64 -> Text -> Text
take n = fst . splitAt n
drop n = snd . splitAt n

takeWhile, dropWhile :: (Char -> Bool) -> Text -> Text
takeWhile keep = fst . span keep
dropWhile skip = snd . span skip

foldl' :: (a -> Char -> a) -> a -> Text -> a
foldl' f start = List.foldl' (Strict.foldl' f) start . toChunks

foldr :: (Char -> a -> a) -> a -> Text -> a
foldr f end = List.foldr f end . unpack

all, any :: (Char -> Bool) -> Text -> Bool
all holds = List.all (Strict.all holds) . toChunks
any holds = List.any (Strict.any holds) . toChunks

isPrefixOf :: Text -> Text -> Bool
isPrefixOf start text = unpack start `List.isPrefixOf` unpack text

toLower, toUpper, toCaseFold :: Text -> Text
toLower = Chunks . List.map Strict.toLower . toChunks
toUpper = Chunks . List.map Strict.toUpper . toChunks
toCaseFold = Chunks . List.map Strict.toCaseFold . toChunks
