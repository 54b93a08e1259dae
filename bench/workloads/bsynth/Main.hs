-- Bottom-up synthesis of bit-twiddling programs. Sparks build all expressions of one size;
-- a single consumer keeps the first of each behaviour on the test inputs.
-- usage: maxSize tests seed
{-# LANGUAGE GADTs, DeriveGeneric #-}
module Main where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import Data.Containers.ListUtils (nubOrdOn)
import Data.Foldable
import qualified Data.Map.Strict as Map
import Data.Maybe
import Data.Sequence (Seq, (|>))
import qualified Data.Sequence as Seq
import Data.Word
import GHC.Generics
import System.Environment

data Op = Add | Sub | And | Or | Xor | Mul deriving (Show, Eq, Enum, Bounded, Generic)
data Expr = X | Y | One | Not Expr | Half Expr | Bin Op Expr Expr deriving (Eq, Generic)

instance NFData Op
instance NFData Expr

instance Show Expr where
  showsPrec _ X = showChar 'x'
  showsPrec _ Y = showChar 'y'
  showsPrec _ One = showChar '1'
  showsPrec _ (Not e) = showChar '~' . showsPrec 9 e
  showsPrec d (Half e) = showParen (d > 0) (showsPrec 1 e . showString ">>1")
  showsPrec d (Bin o a b) = showParen (d > 0) (showsPrec 1 a . showChar ("+-&|^*" !! fromEnum o) . showsPrec 1 b)

type Behaviour = [Word16]
data Term = Term {behaviour :: Behaviour, expr :: Expr}

instance NFData Term where rnf (Term b e) = rnf b `seq` e `seq` ()

apply :: Op -> Word16 -> Word16 -> Word16
apply o = case o of Add -> (+); Sub -> (-); And -> (.&.); Or -> (.|.); Xor -> xor; Mul -> (*)

data Bank = Bank {bySize :: !(Seq [Term]), known :: !(Map.Map Behaviour Expr)}

grow :: Bank -> Bank
grow (Bank terms seen) = Bank (terms |> reverse new) seen'
  where
    size = Seq.length terms
    sized = Seq.index terms
    unary = [[t | Term b e <- c, t <- [Term (map complement b) (Not e), Term (map (`shiftR` 1) b) (Half e)]] | c <- pieces 2000 (sized (size - 1))]
    binary =
      [ [Term (zipWith (apply o) a b) (Bin o l r) | Term a l <- c, Term b r <- small, o <- [minBound ..]]
          ++ [Term (zipWith (-) b a) (Bin Sub r l) | Term a l <- c, Term b r <- small]
      | i <- [1 .. (size - 1) `div` 2], let small = sized i
      , c <- pieces (max 1 (600 `div` length small)) (sized (size - 1 - i)) ]
    batches = map (nubOrdOn behaviour . filter ((`Map.notMember` seen) . behaviour)) (unary ++ binary) `using` parBuffer 128 rdeepseq
    (new, seen') = foldl' admit ([], seen) (concat batches)
    admit (ts, m) t = case Map.insertLookupWithKey (\_ _ old -> old) (behaviour t) (expr t) m of
      (Nothing, m') -> m' `seq` (t : ts, m')
      _ -> (ts, m)

pieces :: Int -> [a] -> [[a]]
pieces n = takeWhile (not . null) . map (take n) . iterate (drop n)

goals :: [(String, Word16 -> Word16 -> Word16)]
goals =
  [ ("average", \x y -> fromIntegral ((toInteger x + toInteger y) `div` 2))
  , ("lowest", \x _ -> if x == 0 then 0 else bit (countTrailingZeros x))
  , ("squares", \x y -> x ^ (2 :: Int) - y ^ (2 :: Int))
  , ("min", min) ]

main :: IO ()
main = do
  [maxSize, tests, seed] <- map read <$> getArgs
  let stream = map (fromIntegral . (`shiftR` 16)) (tail (iterate (\s -> s * 1664525 + 1013904223) (fromIntegral seed :: Word32)))
      (xs, ys) = splitAt tests (take (2 * tests) stream)
      atoms = [Term xs X, Term ys Y, Term (1 <$ xs) One]
      bank = iterate grow (Bank (Seq.fromList [[], atoms]) (Map.fromList [(b, e) | Term b e <- atoms])) !! (maxSize - 1)
  print (toList (length <$> bySize bank))
  forM_ goals $ \(name, f) -> putStrLn (name ++ ": " ++ fromMaybe "none" (show <$> Map.lookup (zipWith f xs ys) (known bank)))
