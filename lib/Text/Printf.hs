{-# LANGUAGE FlexibleContexts #-}
{-# LANGUAGE UndecidableInstances #-}

-- | Formatting as in C, to a string or to the output.
module Text.Printf (printf, hPrintf, PrintfType, HPrintfType, PrintfArg, IsChar (..)) where

import Data.Bits (bit)
import Data.Char (intToDigit, isDigit, isUpper, ord, toLower, toUpper)
import Data.Int
import Data.Maybe (fromMaybe, isNothing)
import Data.Word
import Lazuli.Base (Same (..))
import Lazuli.Format
import Numeric
import Numeric.Natural (Natural)
import System.IO (Handle, hPutStr)

class IsChar c where
  toChar :: c -> Char
  fromChar :: Char -> c

-- | The arguments come last first.
class PrintfType r where
  printWith :: String -> [Argument] -> r

class HPrintfType r where
  hPrintWith :: Handle -> String -> [Argument] -> r

printf :: PrintfType r => String -> r
printf format = printWith format []

hPrintf :: HPrintfType r => Handle -> String -> r
hPrintf handle format = hPrintWith handle format []

instance IsChar Char where
  toChar c = c
  fromChar c = c

instance IsChar c => PrintfType [c] where
  printWith format arguments = map fromChar (render format (reverse arguments))

instance Same a () => PrintfType (IO a) where
  printWith format arguments = asSame (putStr (printWith format arguments))

instance (PrintfArg a, PrintfType r) => PrintfType (a -> r) where
  printWith format arguments x = printWith format (argument x : arguments)

instance Same a () => HPrintfType (IO a) where
  hPrintWith handle format arguments = asSame (hPutStr handle (printWith format arguments))

instance (PrintfArg a, HPrintfType r) => HPrintfType (a -> r) where
  hPrintWith handle format arguments x = hPrintWith handle format (argument x : arguments)

instance PrintfArg Char where
  argument = Letter

instance IsChar c => PrintfArg [c] where
  argument text = Text (map toChar text)

instance PrintfArg Integer where
  argument n = Whole n Nothing 'd'

instance PrintfArg Natural where
  argument n = Whole (toInteger n) Nothing 'd'

instance PrintfArg Int where
  argument = sized 64

instance PrintfArg Word where
  argument = sized 64

instance PrintfArg Int8 where
  argument = sized 8

instance PrintfArg Int16 where
  argument = sized 16

instance PrintfArg Int32 where
  argument = sized 32

instance PrintfArg Int64 where
  argument = sized 64

instance PrintfArg Word8 where
  argument = sized 8

instance PrintfArg Word16 where
  argument = sized 16

instance PrintfArg Word32 where
  argument = sized 32

instance PrintfArg Word64 where
  argument = sized 64

instance PrintfArg Double where
  argument = real

instance PrintfArg Float where
  argument = real

sized :: (Integral a, Bounded a) => Int -> a -> Argument
sized bits n = Whole (toInteger n) (Just bits) (if minBound `asTypeOf` n < 0 then 'd' else 'u')

real :: RealFloat a => a -> Argument
real x = Real $ \letter alternate places -> case letter of
  'e' -> showEFloat places x ""
  'f' -> (if alternate then showFFloatAlt else showFFloat) places x ""
  _ -> (if alternate then showGFloatAlt else showGFloat) places x ""

data Field = Field {flags :: String, width :: Maybe Int, precision :: Maybe Int, verb :: Char}

failure :: String -> a
failure problem = errorWithoutStackTrace ("printf: " ++ problem)

render :: String -> [Argument] -> String
{-# NOINLINE render #-}
render [] [] = []
render [] _ = failure "formatting string ended prematurely"
render ('%' : '%' : format) arguments = '%' : render format arguments
render ('%' : format) arguments = case (afterSize, left) of
  ([], _) -> failure "argument list ended prematurely"
  (_, []) -> failure "argument list ended prematurely"
  (letter : rest, x : others) -> field (Field allFlags (abs <$> wide) places letter) (resized x) ++ render rest others
  where
    (given, afterFlags) = span (`elem` "-+ 0#") format
    allFlags = ['-' | any (< 0) wide] ++ given
    (wide, afterWidth, unused) = count afterFlags arguments
    (places, afterPrecision, left) = case afterWidth of
      '.' : text -> case count text unused of
        (n, rest, others) -> (Just (fromMaybe 0 n), rest, others)
      _ -> (Nothing, afterWidth, unused)
    (size, afterSize) = span (`elem` "hlL") afterPrecision
    sizes = [("hh", 8), ("h", 16), ("l", 32), ("ll", 64), ("L", 64)]
    resized (Whole n _ usual) | not (null size) = Whole n (lookup size sizes) usual
    resized x = x
render (c : format) arguments = c : render format arguments

-- | A width or a precision.
count :: String -> [Argument] -> (Maybe Int, String, [Argument])
count ('*' : format) (Whole n _ _ : arguments) = (Just (fromInteger n), format, arguments)
count ('*' : _) _ = failure "bad argument"
count format arguments = case span isDigit format of
  ([], _) -> (Nothing, format, arguments)
  (digits, rest) -> (Just (read digits), rest, arguments)

field :: Field -> Argument -> String
field f (Text text) | verb f `elem` "sv" = padded f "" (maybe id take (precision f) text)
field f (Letter c)
  | verb f `elem` "cv" = padded f "" [c]
  | otherwise = field f (Whole (toInteger (ord c)) Nothing 'd')
field f (Real showAs)
  | verb f `elem` "eEfFgGv" = signed f (cased f (showAs (toLower (verb f)) ('#' `elem` flags f) (precision f)))
field f x@(Whole n bits usual)
  | verb f == 'v' = field f {verb = usual} x
  | verb f == 'c' = padded f "" [toEnum (fromInteger n)]
  | verb f `elem` "di" = signed whole (['-' | n < 0] ++ digits 10 (abs n))
  | Just (base, prefix) <- lookup (toLower (verb f)) bases =
      let shown = digits base unsigned
          isMarked = '#' `elem` flags f && n /= 0 && (base /= 8 || take 1 shown /= "0")
       in padded whole (if isMarked then cased f prefix else "") shown
  where
    bases = [('u', (10, "")), ('x', (16, "0x")), ('o', (8, "0")), ('b', (2, "0b"))]
    whole = if isNothing (precision f) then f else f {flags = filter (/= '0') (flags f)}
    unsigned = if n >= 0 then n else maybe (failure "bad argument") (\size -> n + bit size) bits
    digits :: Integer -> Integer -> String
    digits base m = case cased f (showIntAtBase base intToDigit m "") of
      "0" | precision f == Just 0 -> ""
      shown -> replicate (fromMaybe 0 (precision f) - length shown) '0' ++ shown
field f _ = failure ("bad formatting char " ++ show (verb f))

cased :: Field -> String -> String
cased f = if isUpper (verb f) then map toUpper else id

signed :: Field -> String -> String
signed f ('-' : text) = padded f "-" text
signed f text = padded f (take 1 (filter (`elem` flags f) "+ ")) text

padded :: Field -> String -> String -> String
padded f prefix text = case width f of
  Nothing -> prefix ++ text
  Just wide
    | '-' `elem` flags f -> prefix ++ text ++ fill ' '
    | '0' `elem` flags f -> prefix ++ fill '0' ++ text
    | otherwise -> fill ' ' ++ prefix ++ text
    where
      fill = replicate (wide - length prefix - length text)
