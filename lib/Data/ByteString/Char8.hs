{-# LANGUAGE BangPatterns #-}

-- | Strings of bytes, for large inputs. Taking a part copies nothing.
module Data.ByteString.Char8
  ( ByteString
    -- * Building
  , empty, singleton, pack, unpack, cons, snoc, append, concat, intercalate, replicate, map, filter, reverse, sort
  , unlines, unwords, copy
    -- * Looking
  , null, length, head, last, tail, init, uncons, unsnoc, index, elem, notElem, elemIndex, find, findIndex, count
  , any, all, foldl, foldl', foldr, zip, zipWith, isPrefixOf, isSuffixOf, isInfixOf, stripPrefix, stripSuffix
    -- * Parts
  , take, drop, splitAt, takeWhile, dropWhile, dropSpace, strip, span, spanEnd, break, breakSubstring
  , split, splitWith, lines, words, tails
    -- * Numbers
  , readInt, readInteger
    -- * Input and output
  , getContents, getLine, readFile, interact, putStr, putStrLn, hGetContents, hGetLine, hPutStr, hPutStrLn
  , writeFile, appendFile
  ) where

import Control.DeepSeq (NFData (..))
import Data.Char (isDigit, ord)
import qualified Data.List as List
import Data.Maybe (fromMaybe, isJust)
import Lazuli.Array (UArray, accumArray, assocs)
import Lazuli.Base (IsString (..), Located)
import Lazuli.ByteString
import Lazuli.Files (IOMode (..), writeWith)
import Lazuli.Handle
import Lazuli.Monad (Semigroup (..), stimesMonoid)
import Lazuli.Prim (andInt, inputChunk, unsafeChr)
import Prelude hiding
  ( all, any, appendFile, break, concat, drop, dropWhile, elem, filter, foldl, foldr, getContents, getLine, head, init
  , interact, last, length, lines, map, notElem, null, putStr, putStrLn, readFile, replicate, reverse, span, splitAt
  , tail, take, takeWhile, unlines, unwords, words, writeFile, zip, zipWith
  )

infixr 5 `cons`
infixl 5 `snoc`

instance Eq ByteString where
  a == b = length a == length b && compare a b == EQ

instance Ord ByteString where
  compare a b = go 0
    where
      go !i
        | i == length a || i == length b = compare (length a) (length b)
        | byteAt a i == byteAt b i = go (i + 1)
        | otherwise = compare (byteAt a i) (byteAt b i)

instance Show ByteString where
  showsPrec precedence = showsPrec precedence . unpack

instance Read ByteString where
  readsPrec precedence text = [(pack found, rest) | (found, rest) <- readsPrec precedence text]

instance Semigroup ByteString where
  (<>) = append
  stimes = stimesMonoid

instance Monoid ByteString where
  mempty = empty
  mconcat = concat

instance IsString ByteString where
  fromString = pack

instance NFData ByteString where
  rnf text = text `seq` ()

charAt :: ByteString -> Int -> Char
{-# INLINE charAt #-}
charAt text i = unsafeChr (byteAt text i)

-- | A character as 'pack' would store it.
asByte :: Char -> Char
asByte c = unsafeChr (andInt (ord c) 0xff)

empty :: ByteString
empty = pack ""

singleton :: Char -> ByteString
singleton c = pack [c]

pack :: String -> ByteString
pack text = packUpTo (List.length text) text

packUpTo :: Int -> String -> ByteString
packUpTo most = fromBytes most . List.map ord

unpack :: ByteString -> String
{-# INLINE unpack #-}
unpack text = [c | i <- [0 .. length text - 1], let !c = charAt text i]

cons :: Char -> ByteString -> ByteString
cons = append . singleton

snoc :: ByteString -> Char -> ByteString
snoc text = append text . singleton

append :: ByteString -> ByteString -> ByteString
append a b = concat [a, b]

concat, unlines, unwords :: [ByteString] -> ByteString
concat = concatenate
unlines = concat . concatMap (: [singleton '\n'])
unwords = intercalate (singleton ' ')

intercalate :: ByteString -> [ByteString] -> ByteString
intercalate separator = concat . List.intersperse separator

replicate :: Int -> Char -> ByteString
replicate n = packUpTo (max 0 n) . List.replicate n

map :: (Char -> Char) -> ByteString -> ByteString
map f text = packUpTo (length text) (List.map f (unpack text))

filter, takeWhile, dropWhile :: (Char -> Bool) -> ByteString -> ByteString
filter p text = packUpTo (length text) (List.filter p (unpack text))
takeWhile p = fst . span p
dropWhile p = snd . span p

reverse, sort, copy, dropSpace, strip :: ByteString -> ByteString
tail, init :: Located => ByteString -> ByteString
reverse text = packUpTo (length text) [charAt text i | i <- [length text - 1, length text - 2 .. 0]]
sort text = packUpTo (length text) [c | (c, times) <- assocs counts, _ <- [1 .. times]]
  where
    counts = accumArray (+) 0 ('\0', '\xff') [(c, 1) | c <- unpack text] :: UArray Char Int
copy text = concat [text, empty]
tail text = maybe (lacking "tail") snd (uncons text)
init text = maybe (lacking "init") fst (unsnoc text)
dropSpace = dropWhile isBlank
strip = fst . spanEnd isBlank . dropSpace

lacking :: Located => String -> a
{-# NOINLINE lacking #-}
lacking name = error ("Data.ByteString." ++ name ++ ": empty ByteString")

isBlank :: Char -> Bool
isBlank c = c == ' ' || (c >= '\t' && c <= '\r') || c == '\xa0'

null :: ByteString -> Bool
null text = length text == 0

length :: ByteString -> Int
length (Slice _ _ n) = n

head, last :: Located => ByteString -> Char
head text = maybe (lacking "head") fst (uncons text)
last text = maybe (lacking "last") snd (unsnoc text)

uncons :: ByteString -> Maybe (Char, ByteString)
{-# INLINE uncons #-}
uncons text = if null text then Nothing else let !c = charAt text 0 in Just (c, slice 1 (length text) text)

unsnoc :: ByteString -> Maybe (ByteString, Char)
{-# INLINE unsnoc #-}
unsnoc text = if null text then Nothing else let !c = charAt text end in Just (slice 0 end text, c)
  where
    end = length text - 1

index :: Located => ByteString -> Int -> Char
index text i = if 0 <= i && i < length text then charAt text i else outOfRange i (length text)

outOfRange :: Located => Int -> Int -> a
{-# NOINLINE outOfRange #-}
outOfRange i n = error ("Data.ByteString.index: position " ++ show i ++ " is not in a string of " ++ show n)

elem, notElem :: Char -> ByteString -> Bool
elem c = any (== asByte c)
notElem c = not . elem c

-- | The first position at which it holds, or the length.
search :: (Char -> Bool) -> ByteString -> Int
{-# INLINE search #-}
search p text = go 0
  where
    go !i = if i == length text || p (charAt text i) then i else go (i + 1)

elemIndex :: Char -> ByteString -> Maybe Int
elemIndex c = findIndex (== asByte c)

find :: (Char -> Bool) -> ByteString -> Maybe Char
find p text = charAt text <$> findIndex p text

findIndex :: (Char -> Bool) -> ByteString -> Maybe Int
{-# INLINE findIndex #-}
findIndex p text = let !i = search p text in if i < length text then Just i else Nothing

count :: Char -> ByteString -> Int
count c = foldl' (\n d -> if asByte c == d then n + 1 else n) 0

any, all :: (Char -> Bool) -> ByteString -> Bool
any p = isJust . findIndex p
all p = not . any (not . p)

foldl, foldl' :: (a -> Char -> a) -> a -> ByteString -> a
{-# INLINE foldl' #-}
foldl f start text = List.foldl f start (unpack text)
foldl' f start text = List.foldl' f start (unpack text)

foldr :: (Char -> a -> a) -> a -> ByteString -> a
foldr f end text = List.foldr f end (unpack text)

zip :: ByteString -> ByteString -> [(Char, Char)]
zip = zipWith (,)

zipWith :: (Char -> Char -> a) -> ByteString -> ByteString -> [a]
zipWith f a b = List.zipWith f (unpack a) (unpack b)

isPrefixOf, isSuffixOf, isInfixOf :: ByteString -> ByteString -> Bool
isPrefixOf part text = part == take (length part) text
isSuffixOf part text = part == drop (length text - length part) text
isInfixOf part = isPrefixOf part . snd . breakSubstring part

stripPrefix, stripSuffix :: ByteString -> ByteString -> Maybe ByteString
stripPrefix part text = if isPrefixOf part text then Just (drop (length part) text) else Nothing
stripSuffix part text = if isSuffixOf part text then Just (take (length text - length part) text) else Nothing

take, drop :: Int -> ByteString -> ByteString
take n = fst . splitAt n
drop n = snd . splitAt n

splitAt :: Int -> ByteString -> (ByteString, ByteString)
{-# INLINE splitAt #-}
splitAt n text = (before, after)
  where
    at = max 0 (min n (length text))
    !before = slice 0 at text
    !after = slice at (length text) text

span, spanEnd, break :: (Char -> Bool) -> ByteString -> (ByteString, ByteString)
{-# INLINE span #-}
{-# INLINE break #-}
span p text = break (not . p) text
spanEnd p text = splitAt (until (\i -> i == 0 || not (p (charAt text (i - 1)))) (subtract 1) (length text)) text
break p text = let at = search p text in (slice 0 at text, slice at (length text) text)

breakSubstring :: ByteString -> ByteString -> (ByteString, ByteString)
breakSubstring part text
  | null part = (empty, text)
  | otherwise = splitAt (fromMaybe (length text) (List.findIndex (isPrefixOf part) (tails text))) text

split :: Char -> ByteString -> [ByteString]
split c = splitWith (== asByte c)

splitWith :: (Char -> Bool) -> ByteString -> [ByteString]
{-# INLINE splitWith #-}
splitWith p text = if null text then [] else go text
  where
    go rest = case break p rest of
      (piece, after) -> piece : if null after then [] else go (drop 1 after)

lines, words, tails :: ByteString -> [ByteString]
lines text
  | null text = []
  | otherwise = case break (== '\n') text of (line, rest) -> line : lines (drop 1 rest)
words text = case break isBlank (dropSpace text) of
  (word, rest) -> if null word then [] else word : words rest
tails text = List.map (`drop` text) [0 .. length text]

-- | An optional sign, and then digits.
numeral :: Num a => (ByteString -> a) -> ByteString -> Maybe (a, ByteString)
{-# INLINE numeral #-}
numeral value text = case span isDigit (if sign == '-' || sign == '+' then drop 1 text else text) of
  (digits, rest)
    | null digits -> Nothing
    | otherwise -> let !n = if sign == '-' then negate (value digits) else value digits in Just (n, rest)
  where
    sign = if null text then ' ' else charAt text 0

wrappingValue :: ByteString -> Int
wrappingValue = foldl' (\n c -> 10 * n + (ord c - ord '0')) 0

readInt :: ByteString -> Maybe (Int, ByteString)
readInt = numeral wrappingValue

readInteger :: ByteString -> Maybe (Integer, ByteString)
readInteger = numeral (\digits -> if length digits < 19 then toInteger (wrappingValue digits) else read (unpack digits))

getContents, getLine :: IO ByteString
getContents = rawContents inputChunk
getLine = rawLine inputChunk

readFile :: FilePath -> IO ByteString
readFile = rawFile

interact :: (ByteString -> ByteString) -> IO ()
interact respond = getContents >>= putStr . respond

putStr, putStrLn :: ByteString -> IO ()
putStr = putRaw
putStrLn text = putRaw text >> putChar '\n'

hGetContents, hGetLine :: Handle -> IO ByteString
hGetContents = reading rawContents
hGetLine = reading rawLine

hPutStr, hPutStrLn :: Handle -> ByteString -> IO ()
hPutStr handle text = writing (putStr text) (logRaw text) handle
hPutStrLn handle text = writing (putStrLn text) (logRaw (snoc text '\n')) handle

writeFile, appendFile :: FilePath -> ByteString -> IO ()
writeFile path = writeWith WriteMode path . putStr
appendFile path = writeWith AppendMode path . putStr
