{-# LANGUAGE AllowAmbiguousTypes, ScopedTypeVariables, TypeApplications #-}
-- All the parses, in order, of generated texts by instances and by generated parsers. Arguments: COUNT [all].
import Control.Applicative
import Control.Monad
import Control.Monad.State
import Data.Array (Array)
import Data.Array.Unboxed (UArray)
import Data.Bits
import qualified Data.ByteString.Char8 as B
import Data.Char
import Data.Functor.Identity
import Data.Int
import Data.IntMap (IntMap)
import Data.IntSet (IntSet)
import Data.List (foldl')
import Data.List.NonEmpty (NonEmpty)
import Data.Map (Map)
import Data.Monoid (Sum)
import Data.Ord (Down)
import Data.Sequence (Seq)
import Data.Set (Set)
import Data.Text (Text)
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import Data.Word
import Numeric.Natural
import System.Environment
import qualified Text.ParserCombinators.ReadP as P
import Text.Read hiding (get, lift)
import qualified Text.Read as R

data Term = A | B Int | Term :+ Term | Term `On` Bool | C {x :: Int, (%%) :: Maybe Term} deriving (Read, Show)
infixl 6 :+

data Move = U | D deriving Show
instance Read Move where readPrec = parens (R.lift (U <$ P.string "U") +++ R.lift (D <$ P.string "D"))

newtype Base = Base Char deriving Show
instance Read Base where
  readPrec = Base <$> R.get
  readListPrec = map Base <$> R.lift (P.munch1 isUpper)

-- Its parses come longest first.
newtype Digits = Digits String deriving Show
instance Read Digits where
  readsPrec _ text = [(Digits a, b) | n <- [3, 2, 1], let (a, b) = splitAt n text, length a == n, all isDigit a]

data Instance = Instance String (Int -> ReadS String) (ReadPrec String) (ReadPrec String) (ReadS String)

at :: forall a. (Read a, Show a) => String -> Instance
at sample = Instance sample (\level -> shown (readsPrec @a level)) (show <$> readPrec @a) (show <$> readListPrec @a)
  (shown (readList @a))
  where
    shown :: Show b => ReadS b -> ReadS String
    shown reader text = [(show value, rest) | (value, rest) <- reader text]

instances :: [Instance]
instances =
  [ at @Int "12", at @Integer "-0x1F", at @Word "0o17", at @Word64 "7", at @Int8 "300", at @Word8 "- 1", at @Natural "5"
  , at @Double "1.5e-2", at @Float "-Infinity", at @Rational "3 % 4", at @Char "'\\^\\'", at @String "\"a\\\"\\  \\b\""
  , at @String "['a']", at @Bool "True", at @Ordering "LT", at @() "()", at @(Int, Bool) "(1,True)"
  , at @(Digits, Digits, ()) "(1,23,())", at @[Int] "[1, -2]", at @[[Digits]] "[[12],[]]", at @(Maybe Int) "Just (-1)"
  , at @(Maybe Digits) "Just(123)", at @(Either Int Term) "Right A", at @Term "B 1 :+ A `On` True"
  , at @Term "C {x = -1, (%%) = Just A}", at @Move "U", at @[Move] "[U, D]", at @[Base] "GATC", at @Digits "123"
  , at @(Map Int Bool) "fromList [(1,True)]", at @(Set Int) "fromList [2,1]", at @IntSet "fromList [3]"
  , at @(IntMap ()) "fromList []", at @(Seq Int) "fromList [1]", at @(V.Vector Int) "[1]", at @(U.Vector Int) "[2,3]"
  , at @(Array () Int) "array ((),()) [((),1)]", at @(UArray () Int) "array ((),()) [((),1)]"
  , at @(Identity Int) "Identity 1", at @(Down Int) "Down 2", at @(Sum Int) "Sum {getSum = 1}"
  , at @(NonEmpty Int) "1 :| [2]", at @Text "\"t\"", at @B.ByteString "\"b\""
  ]

type Draw = State Word64

below :: Int -> Draw Int
below n = state (\s -> (fromIntegral (shiftR s 33) `mod` n, s * 6364136223846793005 + 1442695040888963407))

oneOf :: [Draw a] -> Draw a
oneOf options = below (length options) >>= (options !!)

pick :: [a] -> Draw a
pick = oneOf . map pure

scrap :: Draw String
scrap = pick (" " : "\n" : words "( ) [ ] , - 1 25 0b1 1.0 1e2 1E+2 1. 0x . .. :: => ! _ a' A NaN 'x' '' \" \"\\&\" ` { \955 \8594 \171")

varied :: String -> Draw String
varied text = oneOf
  [ pure text, pure text, (\t -> "(" ++ t ++ ")") <$> varied text, (\t -> " " ++ t ++ " ") <$> varied text
  , (\a b -> "[" ++ a ++ "," ++ b ++ "]") <$> varied text <*> pure text, (++) <$> varied text <*> scrap
  , (\n s -> take n text ++ s ++ drop n text) <$> below (length text) <*> scrap, (++) <$> scrap <*> scrap
  ]

parser :: ReadPrec String -> Int -> Draw (ReadPrec String)
parser own 0 = do
  Instance _ _ other list _ <- pick instances
  pick
    [ own, own, own, other, list, show <$> lexP, pure "", "look" <$ look, (: []) <$> R.get, pfail
    , R.lift (P.munch1 (not . isSpace)), R.lift (P.many (P.satisfy isDigit)), "" <$ R.lift P.skipSpaces
    , readS_to_Prec (\level text -> [(show level, drop 1 text), ("", text)]), readP_to_Prec (pure . show)
    ]
parser own depth = oneOf
  [ part, (+++) <$> tagged 'l' <*> tagged 'r', (+++) <$> tagged 'l' <*> tagged 'r', (<++) <$> part <*> part
  , liftA2 (++) <$> part <*> part, parens <$> part, prec <$> below 12 <*> part, step <$> part, reset <$> part
  , choice <$> mapM tagged "abc", fmap show . optional <$> part, (<* look) <$> part
  , (\a b c -> a +++ b <++ c) <$> part <*> part <*> part
  ]
  where
    part = parser own (depth - 1)
    tagged c = fmap (c :) <$> part

trial :: Instance -> Draw String
trial (Instance sample reader own _ list) = do
  text <- (\t -> if '%' `elem` t then filter (/= '0') t else t) <$> varied sample
  level <- pick [0, 0, 6, 7, 8, 10, 11, 12]
  made <- below 4 >>= parser own
  pure (show (text, level, reader level text, list text, readPrec_to_S made level text))

main :: IO ()
main = do
  count : verbose <- getArgs
  forM_ (zip [1 ..] instances) $ \(seed, one@(Instance sample _ _ _ _)) -> do
    let trials = evalState (replicateM (read count) (trial one)) seed
    if null verbose
      then putStrLn (sample ++ ": " ++ show (foldl' (\h c -> h * 1000003 + ord c) 0 (concat trials)))
      else mapM_ (\line -> putStrLn (show seed ++ " " ++ line)) trials
  let row = unwords (map show [1 .. 200000 :: Int])
  print [sum numbers | (numbers, "") <- readPrec_to_S (many (readPrec @Int) <* R.lift P.eof) 0 (take 20000 row)]
  print (length (read (show (replicate 200000 '"')) :: String), sum (read (show [1 .. 200000 :: Int]) :: [Int]))
