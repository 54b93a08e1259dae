{-# LANGUAGE BangPatterns #-}

-- | Packed Unicode text. Taking a part copies nothing.
module Data.Text
  ( Text
    -- * Building
  , empty, singleton, pack, unpack, cons, snoc, append, concat, concatMap, intercalate, intersperse, replicate, unfoldr
  , unfoldrN, unlines, unwords, justifyLeft, justifyRight, center, copy
    -- * Looking
  , null, length, compareLength, head, last, tail, init, uncons, unsnoc, index, elem, find, findIndex, count
  , isPrefixOf, isSuffixOf, isInfixOf, commonPrefixes
    -- * Transforming
  , map, filter, partition, reverse, replace, transpose, toLower, toUpper, toCaseFold, scanl, scanl1, scanr, mapAccumL
  , mapAccumR, zip, zipWith
    -- * Folds
  , foldl, foldl', foldl1, foldl1', foldr, foldr1, any, all, maximum, minimum
    -- * Parts
  , take, takeEnd, drop, dropEnd, splitAt, takeWhile, takeWhileEnd, dropWhile, dropWhileEnd, dropAround, strip
  , stripStart, stripEnd, stripPrefix, stripSuffix, span, break, breakOn, breakOnEnd, breakOnAll
    -- * Many parts
  , split, splitOn, chunksOf, lines, words, group, groupBy, inits, tails
  ) where

import Data.Char (isSpace)
import qualified Data.List as List
import Lazuli.Base (Located (..), build)
import Lazuli.Casing
import Lazuli.Prim
import Lazuli.Text (failAt)
import Lazuli.Utf8
import Prelude hiding
  ( all, any, break, concat, concatMap, drop, dropWhile, elem, filter, foldl, foldl1, foldr, foldr1, head, init, last
  , length, lines, map, maximum, minimum, null, replicate, reverse, scanl, scanl1, scanr, span, splitAt, tail, take
  , takeWhile, unlines, unwords, words, zip, zipWith
  )

infixr 5 `cons`

-- Building

empty :: Text
empty = mempty

singleton :: Char -> Text
singleton c = packAbout 4 [c]

pack :: String -> Text
{-# INLINE pack #-}
pack string = packAbout 16 string

cons :: Char -> Text -> Text
cons c text = singleton c <> text

snoc :: Text -> Char -> Text
snoc text c = text <> singleton c

append :: Text -> Text -> Text
append = (<>)

concat, unlines, unwords :: [Text] -> Text
concat = joined
unlines = let newline = singleton '\n' in joined . List.concatMap (: [newline])
unwords = intercalate (singleton ' ')

concatMap :: (Char -> Text) -> Text -> Text
concatMap f text = through (List.concatMap (unpack . f)) text

intercalate :: Text -> [Text] -> Text
intercalate separator = joined . List.intersperse separator

intersperse :: Char -> Text -> Text
intersperse c = through (List.intersperse c)

replicate :: Int -> Text -> Text
replicate n text
  | n <= 0 || null text = empty
  | otherwise = go (byteCount text) $! place 0 text (newBytes size)
  where
    size = if mulOverflows n (byteCount text) then maxBound else n * byteCount text
    go !done !bytes = if done >= size then Text bytes 0 size else go (2 * done) $! moveBytes bytes done bytes 0 done

unfoldr :: (a -> Maybe (Char, a)) -> a -> Text
{-# INLINE unfoldr #-}
unfoldr f seed = pack (List.unfoldr f seed)

unfoldrN :: Int -> (a -> Maybe (Char, a)) -> a -> Text
{-# INLINE unfoldrN #-}
unfoldrN n f seed = pack (List.take n (List.unfoldr f seed))

justifyLeft, justifyRight, center :: Int -> Char -> Text -> Text
justifyLeft = padded (const 0)
justifyRight = padded id
center = padded (\missing -> missing - missing `quot` 2)

-- | The function says how much of the padding goes in front.
padded :: (Int -> Int) -> Int -> Char -> Text -> Text
padded inFront width c text = joined [padding (inFront missing), text, padding (missing - inFront missing)]
  where
    missing = max 0 width - length text
    padding n = replicate n (singleton c)

copy :: Text -> Text
copy text = Text (place 0 text (newBytes (byteCount text))) 0 (byteCount text)

-- Looking

null :: Text -> Bool
{-# INLINE null #-}
null text = byteCount text == 0

length :: Text -> Int
length (Text bytes from to) = sum [fromEnum (not (isTrailing (indexByte bytes at))) | at <- [from .. to - 1]]

compareLength :: Text -> Int -> Ordering
compareLength text n = case splitAt n text of (front, back) -> if null back then compare (length front) n else GT

head, last, maximum, minimum :: Located => Text -> Char
{-# INLINE head #-}
{-# INLINE last #-}
{-# INLINE maximum #-}
{-# INLINE minimum #-}
head text = maybe (lacking site "head") fst (uncons text)
last text = maybe (lacking site "last") snd (unsnoc text)
maximum text = foldl1' max text
minimum text = foldl1' min text

tail, init :: Located => Text -> Text
{-# INLINE tail #-}
{-# INLINE init #-}
tail text = maybe (lacking site "tail") snd (uncons text)
init text = maybe (lacking site "init") fst (unsnoc text)

lacking :: Bytes -> String -> a
{-# NOINLINE lacking #-}
lacking call function = failAt call ("Data.Text." ++ function ++ ": empty input")

uncons :: Text -> Maybe (Char, Text)
{-# INLINE uncons #-}
uncons (Text bytes from to) =
  if from >= to then Nothing else charAt bytes from (\ !c next -> let !rest = Text bytes next to in Just (c, rest))

unsnoc :: Text -> Maybe (Text, Char)
unsnoc (Text bytes from to)
  | from >= to = Nothing
  | otherwise = let !at = previous bytes to; !rest = Text bytes from at in charAt bytes at (\ !c _ -> Just (rest, c))

index :: Located => Text -> Int -> Char
index text n = case uncons (drop n text) of
  Just (c, _) | n >= 0 -> c
  _ -> failAt site ("Data.Text.index: position " ++ show n ++ " is not in a text of " ++ show (length text))

elem :: Char -> Text -> Bool
elem c = any (== c)

find :: (Char -> Bool) -> Text -> Maybe Char
{-# INLINE find #-}
find test text = List.find test (unpack text)

findIndex :: (Char -> Bool) -> Text -> Maybe Int
{-# INLINE findIndex #-}
findIndex test text = List.findIndex test (unpack text)

count :: Located => Text -> Text -> Int
count needle text = List.length (occurrences (required "count" needle) text)

required :: Located => String -> Text -> Text
{-# INLINE required #-}
required function needle = if null needle then lacking site function else needle

-- | Where each starts. They do not overlap.
occurrences :: Text -> Text -> [Int]
{-# INLINE occurrences #-}
occurrences !needle (Text bytes from to) = build $ \more end ->
  let go !at =
        let !found = search needle (Text bytes at to)
         in if found == to then end else more found (go (found + byteCount needle))
   in go from

isPrefixOf, isSuffixOf, isInfixOf :: Text -> Text -> Bool
isPrefixOf part text = sharedBytes part text == byteCount part
isSuffixOf part text@(Text _ _ to) = byteCount part <= byteCount text && part == after (to - byteCount part) text
isInfixOf part text = null part || not (List.null (occurrences part text))

commonPrefixes :: Text -> Text -> Maybe (Text, Text, Text)
commonPrefixes a b = if n == 0 then Nothing else Just (take n a, drop n a, drop n b)
  where
    n = List.length (List.takeWhile (uncurry (==)) (zip a b))

-- Transforming

through :: (String -> String) -> Text -> Text
{-# INLINE through #-}
through f text = packAbout (byteCount text) (f (unpack text))

map :: (Char -> Char) -> Text -> Text
{-# INLINE map #-}
map f text = through (List.map f) text

filter :: (Char -> Bool) -> Text -> Text
{-# INLINE filter #-}
filter keep text = through (List.filter keep) text

partition :: (Char -> Bool) -> Text -> (Text, Text)
partition test text = (filter test text, filter (not . test) text)

reverse, toLower, toUpper, toCaseFold :: Text -> Text
reverse text = packAbout (byteCount text) (backwards text)
toLower = recased 'A' lowered
toUpper = recased 'a' raised
toCaseFold = recased 'A' folded

-- | Takes the first of the ASCII letters that change, and the rule for any character.
recased :: Char -> (Char -> String) -> Text -> Text
{-# INLINE recased #-}
recased first rule text
  | all (< '\x80') text =
      map (\c -> unsafeChr (xorInt (ord c) (32 * fromEnum (ltUnsigned (ord c - ord first) 26)))) text
  | otherwise = through (List.concatMap rule) text

replace :: Located => Text -> Text -> Text -> Text
replace old new text = intercalate new (splitOn (required "replace" old) text)

transpose :: [Text] -> [Text]
transpose = List.map pack . List.transpose . List.map unpack

scanl, scanr :: (Char -> Char -> Char) -> Char -> Text -> Text
scanl f start = through (List.scanl f start)
scanr f end = through (List.scanr f end)

scanl1 :: (Char -> Char -> Char) -> Text -> Text
scanl1 f = through (List.scanl1 f)

mapAccumL, mapAccumR :: (a -> Char -> (a, Char)) -> a -> Text -> (a, Text)
mapAccumL f start text = fmap pack (List.mapAccumL f start (unpack text))
mapAccumR f end text = fmap pack (List.mapAccumR f end (unpack text))

zip :: Text -> Text -> [(Char, Char)]
{-# INLINE zip #-}
zip a b = build $ \more end ->
  let go !these those
        | Just (x, xs) <- uncons these, Just (y, ys) <- uncons those = more (x, y) (go xs ys)
        | otherwise = end
   in go a b

zipWith :: (Char -> Char -> Char) -> Text -> Text -> Text
{-# INLINE zipWith #-}
zipWith f a b = pack [f x y | (x, y) <- zip a b]

-- Folds

foldl, foldl' :: (a -> Char -> a) -> a -> Text -> a
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start text = List.foldl f start (unpack text)
foldl' f start text = List.foldl' f start (unpack text)

foldr :: (Char -> a -> a) -> a -> Text -> a
{-# INLINE foldr #-}
foldr f end text = List.foldr f end (unpack text)

foldl1, foldl1', foldr1 :: Located => (Char -> Char -> Char) -> Text -> Char
{-# INLINE foldl1 #-}
{-# INLINE foldl1' #-}
{-# INLINE foldr1 #-}
foldl1 f text = maybe (lacking site "foldl1") (\(c, rest) -> foldl f c rest) (uncons text)
foldl1' f text = maybe (lacking site "foldl1'") (\(c, rest) -> foldl' f c rest) (uncons text)
foldr1 f text = maybe (lacking site "foldr1") (\(rest, c) -> foldr f c rest) (unsnoc text)

any, all :: (Char -> Bool) -> Text -> Bool
{-# INLINE any #-}
{-# INLINE all #-}
any test text = List.any test (unpack text)
all test text = List.all test (unpack text)

-- Parts

-- | On either side of a position in the bytes.
before, after :: Int -> Text -> Text
{-# INLINE before #-}
{-# INLINE after #-}
before at (Text bytes from _) = Text bytes from at
after at (Text bytes _ to) = Text bytes at to

around :: Int -> Text -> (Text, Text)
{-# INLINE around #-}
around at text = (before at text, after at text)

-- | The position so many characters from the start, or from the end.
forward, back :: Int -> Text -> Int
forward n (Text bytes from to) = go n from
  where
    go !left !at = if left <= 0 || at >= to then at else charAt bytes at (\_ -> go (left - 1))
back n (Text bytes from to) = go n to
  where
    go !left !at = if left <= 0 || at <= from then at else go (left - 1) (previous bytes at)

-- | The position past the characters that pass a test, from the start or from the end.
forwardWhile, backWhile :: (Char -> Bool) -> Text -> Int
{-# INLINE forwardWhile #-}
{-# INLINE backWhile #-}
forwardWhile test (Text bytes from to) = go from
  where
    go !at = if at >= to then at else charAt bytes at (\c next -> if test c then go next else at)
backWhile test (Text bytes from to) = go to
  where
    go !at
      | at <= from = at
      | otherwise = let !start = previous bytes at in charAt bytes start (\c _ -> if test c then go start else at)

take, takeEnd, drop, dropEnd :: Int -> Text -> Text
take n text = before (forward n text) text
takeEnd n text = after (back n text) text
drop n text = after (forward n text) text
dropEnd n text = before (back n text) text

splitAt :: Int -> Text -> (Text, Text)
splitAt n text = let !at = forward n text in around at text

takeWhile, takeWhileEnd, dropWhile, dropWhileEnd, dropAround :: (Char -> Bool) -> Text -> Text
{-# INLINE takeWhile #-}
{-# INLINE takeWhileEnd #-}
{-# INLINE dropWhile #-}
{-# INLINE dropWhileEnd #-}
{-# INLINE dropAround #-}
takeWhile test text = before (forwardWhile test text) text
takeWhileEnd test text = after (backWhile test text) text
dropWhile test text = after (forwardWhile test text) text
dropWhileEnd test text = before (backWhile test text) text
dropAround test text = dropWhile test (dropWhileEnd test text)

strip, stripStart, stripEnd :: Text -> Text
strip text = stripStart (stripEnd text)
stripStart text = dropWhile isSpace text
stripEnd text = dropWhileEnd isSpace text

stripPrefix, stripSuffix :: Text -> Text -> Maybe Text
stripPrefix part text@(Text _ from _) =
  if isPrefixOf part text then Just $! after (from + byteCount part) text else Nothing
stripSuffix part text@(Text _ _ to) =
  if isSuffixOf part text then Just $! before (to - byteCount part) text else Nothing

span, break :: (Char -> Bool) -> Text -> (Text, Text)
{-# INLINE span #-}
{-# INLINE break #-}
span test text = let !at = forwardWhile test text in around at text
break stop text = span (not . stop) text

breakOn, breakOnEnd :: Located => Text -> Text -> (Text, Text)
breakOn needle text = let !at = search (required "breakOn" needle) text in around at text
breakOnEnd needle text = around (case text of Text _ _ to -> to - byteCount skipped) text
  where
    skipped = fst (breakOn (reverse needle) (reverse text))

breakOnAll :: Located => Text -> Text -> [(Text, Text)]
breakOnAll needle text = [around at text | at <- occurrences (required "breakOnAll" needle) text]

-- Many parts

-- | The function finds the next separator, and gives where it starts and ends. At the text's end there is none.
pieces :: (Text -> (Int, Int)) -> Text -> [Text]
{-# INLINE pieces #-}
pieces next (Text bytes from to) = build $ \more end ->
  let go !at = case next (Text bytes at to) of
        (!start, stop) -> let !piece = Text bytes at start in more piece (if start == to then end else go stop)
   in go from

split :: (Char -> Bool) -> Text -> [Text]
{-# INLINE split #-}
split stop text = pieces (\rest -> let !at = forwardWhile (not . stop) rest in (at, forward 1 (after at rest))) text

splitOn :: Located => Text -> Text -> [Text]
splitOn separator text = separated (required "splitOn" separator) text

separated :: Text -> Text -> [Text]
separated !separator text = pieces (\rest -> let !at = search separator rest in (at, at + byteCount separator)) text

chunksOf :: Int -> Text -> [Text]
chunksOf n text = case splitAt n text of (chunk, rest) -> if null chunk then [] else chunk : chunksOf n rest

lines, words :: Text -> [Text]
{-# INLINE lines #-}
{-# INLINE words #-}
lines text = List.unfoldr nextLine text
words text = List.unfoldr nextWord text

nextLine, nextWord :: Text -> Maybe (Text, Text)
nextLine (Text bytes from to)
  | from >= to = Nothing
  | otherwise =
      let !end = until (\at -> at >= to || indexByte bytes at == 10) (+ 1) from
       in Just (Text bytes from end, Text bytes (min to (end + 1)) to)
nextWord text = case break isSpace (dropWhile isSpace text) of
  (word, rest) -> if null word then Nothing else Just (word, rest)

group, inits, tails :: Text -> [Text]
group = groupBy (==)
inits text = [before at text | Text _ at _ <- tails text]
tails text = text : maybe [] (tails . snd) (uncons text)

groupBy :: (Char -> Char -> Bool) -> Text -> [Text]
groupBy related text = case uncons text of
  Nothing -> []
  Just (c, rest) -> let at = forwardWhile (related c) rest in before at text : groupBy related (after at text)
