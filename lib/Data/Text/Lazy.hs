-- | Text in chunks, which are made as they are needed. For other functions, use `toStrict`.
module Data.Text.Lazy
  ( Text, fromStrict, toStrict, fromChunks, toChunks, empty, singleton, pack, unpack, cons, uncons, append, concat
  , intercalate, null, length, map, filter, span, break, lines, words, unlines, unwords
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
import Prelude hiding (break, concat, filter, length, lines, map, null, span, unlines, unwords, words)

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
fromChunks = foldr prepend empty

toChunks :: Text -> [Strict.Text]
toChunks (Chunks chunks) = chunks

empty :: Text
empty = Chunks []

singleton :: Char -> Text
singleton c = cons c empty

pack :: String -> Text
pack string = Chunks [Strict.pack (take 128 rest) | rest <- takeWhile (not . List.null) (iterate (drop 128) string)]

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
