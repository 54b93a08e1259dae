{-# LANGUAGE NoImplicitPrelude #-}

-- | The class Read and its instances. They take the steps that GHC's do, which decide the order of several parses.
module Lazuli.Read
  ( Read (..), reads, read, readParen, parseWhole, token, parens, readListDefault, readListPrecDefault
  , readsList, readApplied, readsApplied, readDerived, readConstructor, readField
  ) where

import Lazuli.Base
import Lazuli.Char
import Lazuli.Float ()
import Lazuli.Lex
import Lazuli.List
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.ReadP (skip, skipSpaces)
import qualified Lazuli.ReadP as P
import Lazuli.ReadPrec
import Lazuli.Ratio
import Lazuli.Real
import Lazuli.Text

class Read a where
  readsPrec :: Int -> ReadS a
  readList :: ReadS [a]
  readPrec :: ReadPrec a
  readListPrec :: ReadPrec [a]

  readsPrec level = readPrec_to_S readPrec level
  readList = readPrec_to_S readListPrecDefault minPrec
  readPrec = readS_to_Prec readsPrec
  readListPrec = readS_to_Prec (\_ -> readList)

readListDefault :: Read a => ReadS [a]
readListDefault = readPrec_to_S readListPrec minPrec

readListPrecDefault :: Read a => ReadPrec [a]
readListPrecDefault = bracketed readPrec

readsList :: ReadS a -> ReadS [a]
readsList item = readPrec_to_S (bracketed (readS_to_Prec (\_ -> item))) minPrec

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
    enclosed = [(x, rest) | ("(", inner) <- lex text, (x, end) <- readParen False parse inner, (")", rest) <- lex end]

-- Lexemes and brackets

-- | The spelling of the next lexeme. Where a longer one could begin so, the parser looks ahead once for each way.
token :: ReadPrec String
{-# NOINLINE token #-}
token = lift $ skipSpaces >> P.look >>= \text -> case lex text of
  [(word, _)] -> word <$ (skip word >> ahead word)
  _ -> P.pfail
  where
    ahead word = case word of
      first : others
        | isDigit first -> afterDigits others
        | null others && not (isPunctuationMark first) -> () <$ P.look
      _ -> pure ()
    afterDigits others = case dropWhile isDigit others of
      [] -> () <$ (P.look >> P.look)
      '.' : fraction | null (dropWhile isDigit fraction) -> () <$ P.look
      _ -> pure ()

expect :: [String] -> ReadPrec ()
expect [] = pure ()
expect (word : others) = token >>= \found -> if found == word then expect others else pfail

parens, inParentheses :: ReadPrec a -> ReadPrec a
{-# NOINLINE parens #-}
{-# NOINLINE inParentheses #-}
parens parser = lift skipSpaces >> (parser +++ inParentheses (parens parser))
inParentheses parser = mark '(' >> reset parser >>= \x -> lift skipSpaces >> mark ')' >> pure x
  where
    mark wanted = get >>= \c -> if c == wanted then pure () else pfail

bracketed :: ReadPrec a -> ReadPrec [a]
{-# NOINLINE bracketed #-}
bracketed item = parens (expect ["["] >> (([] <$ expect ["]"]) +++ items []))
  where
    items reversed = reset item >>= \x -> token >>= \mark -> case mark of
      "," -> items (x : reversed)
      "]" -> pure (reverse (x : reversed))
      _ -> pfail

-- | The value of a lexeme that the scanner accepts.
scanned :: ReadS a -> String -> ReadPrec a
scanned scan word = case scan word of
  [(x, _)] -> pure x
  _ -> pfail

-- Constructors

readDerived :: [ReadPrec a] -> ReadPrec a
{-# NOINLINE readDerived #-}
readDerived constructors = parens (choice constructors)

-- | From its precedence, the lexemes that end it, and its fields.
readConstructor :: Int -> [String] -> ReadPrec a -> ReadPrec a
{-# NOINLINE readConstructor #-}
readConstructor level after fields = prec level (fields >>= \x -> x <$ expect after)

-- | Adds a field, which follows some lexemes.
readField :: Read a => [String] -> Int -> ReadPrec (a -> b) -> ReadPrec b
{-# NOINLINE readField #-}
readField before level earlier = earlier <*> (expect before >> atLevel level readPrec)

unary :: Read a => String -> (a -> b) -> ReadPrec b
unary name make = prec 10 (readField [name] 11 (pure make))

-- | Reads a name and its one argument, such as @fromList [1,2]@.
readApplied :: Read a => String -> (a -> b) -> ReadPrec b
readApplied name make = parens (unary name make)

-- | Likewise, where GHC's instance defines 'readsPrec'.
readsApplied :: Read a => String -> (a -> b) -> Int -> ReadS b
readsApplied name make level = readParen (level > 10) $ \text ->
  [(make x, rest) | (word, field) <- lex text, word == name, (x, rest) <- readsPrec 11 field]

nullary :: [(String, a)] -> ReadPrec a
nullary names = token >>= \word -> maybe pfail pure (lookup word names)

instance Read Bool where
  readPrec = parens (nullary [("False", False), ("True", True)])
  readListPrec = readListPrecDefault

instance Read Ordering where
  readPrec = parens (nullary [("LT", LT), ("EQ", EQ), ("GT", GT)])
  readListPrec = readListPrecDefault

instance Read a => Read (Maybe a) where
  readPrec = readDerived [nullary [("Nothing", Nothing)], unary "Just" Just]
  readListPrec = readListPrecDefault

instance (Read a, Read b) => Read (Either a b) where
  readPrec = readDerived [unary "Left" Left, unary "Right" Right]
  readListPrec = readListPrecDefault

-- Numbers

-- | GHC accepts a minus sign at any precedence.
number :: Num a => ReadS a -> ReadPrec a
number magnitude = signed negate magnitude

signed :: (a -> a) -> ReadS a -> ReadPrec a
{-# NOINLINE signed #-}
signed minus magnitude = parens $
  token >>= \word -> if word == "-" then fmap minus (token >>= scanned magnitude) else scanned magnitude word

-- | A plain numeral has one parse, so it needs no steps.
readsNumber :: Num a => ReadS a -> Int -> ReadS a
readsNumber magnitude = readsSigned negate magnitude

readsSigned :: (a -> a) -> ReadS a -> Int -> ReadS a
{-# NOINLINE readsSigned #-}
readsSigned minus magnitude level text = case text of
  first : _ | isDigit first -> magnitude text
  '-' : digits@(first : _) | isDigit first -> [(minus x, rest) | (x, rest) <- magnitude digits]
  _ -> readPrec_to_S (signed minus magnitude) level text

integral :: Num a => ReadS a
{-# NOINLINE integral #-}
integral text = [(fromInteger n, rest) | (Whole n, rest) <- scanNumeral text]

floating :: Fractional a => ReadS a
{-# NOINLINE floating #-}
floating text = case scanNumeral text of
  [(Whole n, rest)] -> [(fromRational (n :% 1), rest)]
  [(Scaled n e, rest)] -> [(scaled n e, rest)]
  _ -> [(0 / 0, rest) | ("NaN", rest) <- lex text] ++ [(1 / 0, rest) | ("Infinity", rest) <- lex text]
  where
    -- A huge exponent is not worth computing.
    scaled n e
      | n == 0 || e < negate (Small (integerLog2 n + 400)) = 0
      | e > 400 = 1 / 0
      | e >= 0 = fromRational ((n * 10 ^ e) :% 1)
      | otherwise = fromRational (n % 10 ^ negate e)

instance Read Integer where
  readsPrec = readsNumber integral
  readPrec = number integral
  readListPrec = readListPrecDefault

instance Read Int where
  readsPrec = readsNumber integral
  readPrec = number integral
  readListPrec = readListPrecDefault

instance Read Word where
  readsPrec = readsNumber integral

instance Read Word64 where
  readsPrec = readsNumber integral

instance Read Double where
  readsPrec = readsNumber floating
  readPrec = number floating
  readListPrec = readListPrecDefault

instance Read Float where
  readsPrec = readsNumber floating
  readPrec = number floating
  readListPrec = readListPrecDefault

instance (Integral a, Read a) => Read (Ratio a) where
  readPrec = parens (prec 7 (readField ["%"] 8 (readField [] 8 (pure (%)))))
  readListPrec = readListPrecDefault

-- Text and lists

instance Read Char where
  readPrec = parens (token >>= scanned scanChar)
  readListPrec = parens ((token >>= scanned scanString) +++ readListPrecDefault)
  readList = readListDefault

instance Read a => Read [a] where
  readPrec = readListPrec
  readListPrec = readListPrecDefault

-- Tuples

tuple :: ReadPrec a -> ReadPrec a
tuple fields = parens (lift skipSpaces >> inParentheses fields)

-- | Reads a comma and one more field.
next :: Read a => ReadPrec a
next = expect [","] >> readPrec

instance Read () where
  readPrec = tuple (pure ())
  readListPrec = readListPrecDefault

instance (Read a, Read b) => Read (a, b) where
  readPrec = tuple ((,) <$> readPrec <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c) => Read (a, b, c) where
  readPrec = tuple ((,,) <$> readPrec <*> next <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c, Read d) => Read (a, b, c, d) where
  readPrec = tuple ((,,,) <$> readPrec <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c, Read d, Read e) => Read (a, b, c, d, e) where
  readPrec = tuple ((,,,,) <$> readPrec <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c, Read d, Read e, Read f) => Read (a, b, c, d, e, f) where
  readPrec = tuple ((,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c, Read d, Read e, Read f, Read g) => Read (a, b, c, d, e, f, g) where
  readPrec = tuple ((,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h) => Read (a, b, c, d, e, f, g, h) where
  readPrec = tuple ((,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i)
  => Read (a, b, c, d, e, f, g, h, i) where
  readPrec = tuple ((,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j)
  => Read (a, b, c, d, e, f, g, h, i, j) where
  readPrec = tuple ((,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k)
  => Read (a, b, c, d, e, f, g, h, i, j, k) where
  readPrec = tuple ((,,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l) where
  readPrec = tuple ((,,,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l, Read m)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m) where
  readPrec = tuple ((,,,,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i, Read j, Read k, Read l, Read m, Read n)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m, n) where
  readPrec = tuple ((,,,,,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault

instance
  (Read a, Read b, Read c, Read d, Read e, Read f, Read g, Read h, Read i,
   Read j, Read k, Read l, Read m, Read n, Read o)
  => Read (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) where
  readPrec = tuple ((,,,,,,,,,,,,,,) <$> readPrec <*> next <*> next <*> next <*> next <*> next <*> next <*> next
    <*> next <*> next <*> next <*> next <*> next <*> next <*> next)
  readListPrec = readListPrecDefault
