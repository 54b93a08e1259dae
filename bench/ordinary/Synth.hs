{-# LANGUAGE DeriveTraversable, NumericUnderscores #-}
-- Bottom-up synthesis of 8-bit expressions, pruned by observed behaviour.
-- Argument: the largest size.
module Main where

import Control.Monad.Except
import Control.Monad.State.Strict
import Data.Bits
import Data.Foldable
import Data.Functor ((<&>))
import qualified Data.IntMap as IntMap
import qualified Data.Set as Set
import Data.Word
import System.Environment
import Text.Printf

data Op = Add | Sub | And | Or | Xor deriving (Show, Enum, Bounded)
data Expr v = Var v | One | Half (Expr v) | Bin Op (Expr v) (Expr v)
  deriving (Show, Functor, Foldable, Traversable)

type Term = (Expr Char, [Word8])
data Bank = Bank { bySize :: !(IntMap.IntMap [Term]), known :: !(Set.Set [Word8]) }
type Search = ExceptT (Expr Char) (State Bank)

apply :: Op -> Word8 -> Word8 -> Word8
apply op = case op of { Add -> (+); Sub -> (-); And -> (.&.); Or -> (.|.); Xor -> xor }

xs, ys :: [Word8]
xs = [173, 92, 255, 7, 128, 54, 201, 0]
ys = [219, 41, 255, 100, 131, 54, 18, 77]

candidates :: Int -> Search [Term]
candidates 1 = pure [(Var 'x', xs), (Var 'y', ys), (One, 1 <$ xs)]
candidates n = gets bySize <&> \bank ->
  let sized k = IntMap.findWithDefault [] k bank
  in [(Half e, map (`shiftR` 1) v) | (e, v) <- sized (n - 1)] ++
     [ (Bin op a b, zipWith (apply op) u v)
     | k <- [1 .. n - 2], (a, u) <- sized k, (b, v) <- sized (n - 1 - k), op <- [minBound ..] ]

search :: Int -> [Word8] -> Search ()
search limit goal = for_ [1 .. limit] $ \n -> candidates n >>= traverse_ (record n)
  where
    record :: Int -> Term -> Search ()
    record n t@(e, v) = do
      when (v == goal) (throwError e)
      Bank sizes seen <- get
      unless (Set.member v seen) $ put $! Bank (IntMap.insertWith (++) n [t] sizes) (Set.insert v seen)

main :: IO ()
main = do
  [limit] <- map read <$> getArgs
  let wide f a b = fromInteger (f (toInteger a) (toInteger b) `div` 2)
  for_ [("average", wide (+)), ("lowest bit", \a _ -> a .&. negate a), ("minimum", min)] $ \(name, f) ->
    case runState (runExceptT (search limit (zipWith f xs ys))) (Bank mempty mempty) of
      (Left e, _) -> printf "%s: %s (reads %s)\n" name (show e) (toList e)
      (Right (), bank) -> printf "%s: none among %s\n" name (show (length <$> IntMap.elems (bySize bank)))
