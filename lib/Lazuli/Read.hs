{-# LANGUAGE NoImplicitPrelude #-}

-- | The class Read and its instances.
module Lazuli.Read
  ( Read (..), ReadPrec (..), reads, read, readParen, parseWhole, readsApplied, readsDerived, readsField, readsList
  , afterLexemes
  ) where

import Lazuli.Base
import Lazuli.Char
import Lazuli.Float ()
import Lazuli.Lex
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Ratio
import Lazuli.Real
import Lazuli.Text

class Read a where
  readsPrec :: Int -> ReadS a
  readList :: ReadS [a]
  readPrec :: ReadPrec a
  readListPrec :: ReadPrec [a]

  readsPrec = case readPrec of ReadPrec parser -> parser
  readList = readsList reads
  readPrec = ReadPrec readsPrec
  readListPrec = ReadPrec (\_ -> readList)

newtype ReadPrec a = ReadPrec (Int -> ReadS a)

readsList :: ReadS a -> ReadS [a]
readsList item = readParen False (bracketed item)

reads :: Read a => ReadS a
reads = readsPrec 0

read :: (Located, Read a) => String -> a
read text = either (\problem -> unreadable site problem text) id (parseWhole text)

unreadable :: Bytes -> String -> String -> a
{-# NOINLINE unreadable #-}
unreadable place problem text = failAt place ("Prelude.read: " ++ problem ++ " of \"" ++ take 60 text ++ "\"")

parseWhole :: Read a => String -> Either String a
parseWhole text = onlyParse (reads text)

onlyParse :: [(a, String)] -> Either String a
{-# NOINLINE onlyParse #-}
onlyParse parses = case [x | (x, rest) <- parses, all isSpace rest] of
  [x] -> Right x
  [] -> Left "no parse"
  _ -> Left "ambiguous parse"

readParen :: Bool -> ReadS a -> ReadS a
{-# NOINLINE readParen #-}
readParen needed parse text = if needed then enclosed else parse text ++ enclosed
  where
    enclosed =
      [(x, rest) | inner <- punctuation '(' text, (x, end) <- readParen False parse inner, rest <- punctuation ')' end]

-- | Parses at the given precedence, or at the lowest inside parentheses.
atPrecedence :: (Int -> ReadS a) -> Int -> ReadS a
{-# NOINLINE atPrecedence #-}
atPrecedence parse precedence text = case dropWhile isSpace text of
  start@('(' : _) -> readParen True (parse 0 . dropWhile isSpace) start
  start -> parse precedence start

punctuation :: Char -> String -> [String]
punctuation mark text = case dropWhile isSpace text of
  c : rest | c == mark -> [rest]
  _ -> []

keyword :: String -> String -> [String]
keyword word text = [rest | (found, rest) <- lex text, found == word]

-- | A derived 'readsPrec', from its constructors' parsers at each precedence.
readsDerived :: (Int -> [ReadS a]) -> Int -> ReadS a
{-# NOINLINE readsDerived #-}
readsDerived parsers precedence text = readParen True (bare 0) text ++ bare precedence text
  where
    bare level rest = concatMap (\parse -> parse rest) (parsers level)

-- | The steps of a derived instance, from the parses so far to the next ones.
afterLexemes :: [String] -> [(a, String)] -> [(a, String)]
{-# NOINLINE afterLexemes #-}
afterLexemes [] parses = parses
afterLexemes (word : others) parses = afterLexemes others [(x, rest) | (x, text) <- parses, rest <- keyword word text]

readsField :: Read a => [String] -> Int -> [(a -> b, String)] -> [(b, String)]
{-# NOINLINE readsField #-}
readsField before precedence parses =
  [(f x, rest) | (f, text) <- afterLexemes before parses, (x, rest) <- readsPrec precedence text]

bracketed :: ReadS a -> ReadS [a]
{-# NOINLINE bracketed #-}
bracketed item text = concatMap (\body -> closed [] body ++ items [] body) (punctuation '[' text)
  where
    closed reversed at = [(reverse reversed, rest) | rest <- punctuation ']' at]
    items reversed at = case item at of
      [only] -> following reversed only
      parses -> concatMap (following reversed) parses
    following reversed (x, at) = case punctuation ',' at of
      [rest] -> items (x : reversed) rest
      _ -> closed (x : reversed) at

-- Numbers

-- | GHC accepts a minus sign at any precedence.
signed :: Num a => ReadS a -> Int -> ReadS a
signed magnitude = atPrecedence $ \_ text -> case text of
  '-' : digits -> [(negate x, rest) | (x, rest) <- magnitude (dropWhile isSpace digits)]
  _ -> magnitude text

readsInteger :: Int -> ReadS Integer
readsInteger = signed (\text -> [(n, rest) | (Whole n, rest) <- scanNumeral text])

readsIntegral :: Num a => Int -> ReadS a
readsIntegral precedence text = [(fromInteger n, rest) | (n, rest) <- readsInteger precedence text]

readsFloating :: Fractional a => Int -> ReadS a
readsFloating = signed $ \text -> case scanNumeral text of
  [(Whole n, rest)] -> [(fromRational (n :% 1), rest)]
  [(Scaled n e, rest)] -> [(scaled n e, rest)]
  _ -> [(0 / 0, rest) | rest <- keyword "NaN" text] ++ [(1 / 0, rest) | rest <- keyword "Infinity" text]
  where
    -- A huge exponent is not worth computing.
    scaled n e
      | n == 0 || e < negate (Small (integerLog2 n + 400)) = 0
      | e > 400 = 1 / 0
      | e >= 0 = fromRational ((n * 10 ^ e) :% 1)
      | otherwise = fromRational (n % 10 ^ negate e)

instance Read Integer where
  readsPrec = readsInteger

instance Read Int where
  readsPrec = readsIntegral

instance Read Word where
  readsPrec = readsIntegral

instance Read Word64 where
  readsPrec = readsIntegral

instance Read Double where
  readsPrec = readsFloating

instance Read Float where
  readsPrec = readsFloating

instance (Integral a, Read a) => Read (Ratio a) where
  readsPrec precedence = readParen (precedence > 7) $ \text ->
    [(n % d, rest) | (n, a) <- readsPrec 8 text, b <- keyword "%" a, (d, rest) <- readsPrec 8 b]

-- Text and lists

instance Read Char where
  readsPrec = atPrecedence (\_ -> scanChar)
  readList = readParen False (\text -> scanString (dropWhile isSpace text) ++ bracketed reads text)

instance Read a => Read [a] where
  readsPrec _ = readList

-- Constructors

nullary :: [(String, a)] -> ReadS a
nullary names text = [(x, rest) | (word, rest) <- lex text, Just x <- [lookup word names]]

unary :: Read a => String -> (a -> b) -> Int -> ReadS b
unary name make precedence text =
  [(make x, rest) | precedence <= 10, field <- keyword name text, (x, rest) <- readsPrec 11 field]

-- | Reads a name and its one argument, such as @fromList [1,2]@.
readsApplied :: Read a => String -> (a -> b) -> Int -> ReadS b
readsApplied name make = atPrecedence (unary name make)

instance Read Bool where
  readsPrec = atPrecedence (\_ -> nullary [("False", False), ("True", True)])

instance Read Ordering where
  readsPrec = atPrecedence (\_ -> nullary [("LT", LT), ("EQ", EQ), ("GT", GT)])

instance Read a => Read (Maybe a) where
  readsPrec = atPrecedence (\p text -> nullary [("Nothing", Nothing)] text ++ unary "Just" Just p text)

instance (Read a, Read b) => Read (Either a b) where
  readsPrec = atPrecedence (\p text -> unary "Left" Left p text ++ unary "Right" Right p text)

-- Tuples

-- | Reads a comma and one more field.
next :: Read a => ReadS (a -> b) -> ReadS b
next earlier text = [(f x, rest) | (f, a) <- earlier text, b <- punctuation ',' a, (x, rest) <- reads b]

first :: Read a => (a -> b) -> ReadS b
first make text = [(make x, rest) | (x, rest) <- reads text]

instance Read () where
  readsPrec _ = readParen True (\text -> [((), text)])

instance (Read a, Read b) => Read (a, b) where
  readsPrec _ = readParen True (next (first (,)))

instance (Read a, Read b, Read c) => Read (a, b, c) where
  readsPrec _ = readParen True (next (next (first (,,))))

instance (Read a, Read b, Read c, Read d) => Read (a, b, c, d) where
  readsPrec _ = readParen True (next (next (next (first (,,,)))))

instance (Read a, Read b, Read c, Read d, Read e) => Read (a, b, c, d, e) where
  readsPrec _ = readParen True (next (next (next (next (first (,,,,))))))

instance (Read a, Read b, Read c, Read d, Read e, Read f) => Read (a, b, c, d, e, f) where
  readsPrec _ = readParen True (next (next (next (next (next (first (,,,,,)))))))

instance (Read a, Read b, Read c, Read d, Read e, Read f, Read g) => Read (a, b, c, d, e, f, g) where
  readsPrec _ = readParen True (next (next (next (next (next (next (first (,,,,,,))))))))

instance (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h) => Read (a, b, c, d, e, f, g, h) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next $ first (,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i)
  => Read (a, b, c, d, e, f, g, h, i) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next $ first (,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j)
  => Read (a, b, c, d, e, f, g, h, i, j) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next $ first (,,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k)
  => Read (a, b, c, d, e, f, g, h, i, j, k) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next . next $ first (,,,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next . next . next $
    first (,,,,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l, Read m)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next . next . next . next $
    first (,,,,,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l, Read m, Read n)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m, n) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next . next . next . next . next $
    first (,,,,,,,,,,,,,)

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i,
   Read j, Read k, Read l, Read m, Read n, Read o)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) where
  readsPrec _ = readParen True . next . next . next . next . next . next . next . next . next . next . next . next . next . next $
    first (,,,,,,,,,,,,,,)
