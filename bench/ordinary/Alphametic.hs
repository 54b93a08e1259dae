{-# LANGUAGE GeneralizedNewtypeDeriving, LambdaCase #-}
-- Solves addition puzzles column by column in a backtracking monad, and finds
-- the sums of given words with exactly one solution. Arguments: base, words.
module Main where

import Control.Applicative
import Control.Monad.Reader
import Control.Monad.State
import Data.Char (intToDigit, toUpper)
import Data.Containers.ListUtils (nubOrd)
import Data.List
import Data.Map (Map)
import qualified Data.Map as Map
import System.Environment

data Env = Env { base :: Int, leading :: [Char] }
data Partial = Partial { assigned :: Map Char Int, unused :: [Int] }

newtype Solver a = Solver (ReaderT Env (StateT Partial []) a)
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadReader Env, MonadState Partial)

choose :: Alternative f => [a] -> f a
choose = foldr ((<|>) . pure) empty

digit :: Char -> Solver Int
digit c = gets (Map.lookup c . assigned) >>= \case
  Just d -> return d
  Nothing -> do
    d <- choose =<< gets unused
    leads <- asks (elem c . leading)
    guard (d > 0 || not leads)
    modify $ \(Partial m ds) -> Partial (Map.insert c d m) (delete d ds)
    return d

column :: Int -> (String, Char) -> Solver Int
column carry (cs, r) = do
  total <- (+ carry) . sum <$> mapM digit cs
  (carry', d) <- asks (divMod total . base)
  guard . (== d) =<< digit r
  return carry'

solve :: Int -> [String] -> String -> [Map Char Int]
solve b terms result =
  assigned <$> execStateT (runReaderT m (Env b (map head (result : terms)))) (Partial mempty [0 .. b - 1])
  where Solver m = foldM column 0 columns >>= guard . (== 0)
        columns = zip (transpose (map reverse terms) ++ repeat "") (reverse result)

main :: IO ()
main = do
  b : rest <- getArgs
  let ws = map (map toUpper) rest
      unique = [ (x, y, z, s) | x : ys <- tails ws, y <- ys, z <- ws
               , length z >= max (length x) (length y), length (nubOrd (x ++ y ++ z)) <= read b
               , [s] <- [solve (read b) [x, y] z] ]
  putStrLn $ show (length unique) ++ " puzzles"
  forM_ (take 8 unique) $ \(x, y, z, s) ->
    putStrLn $ unwords [x, "+", y, "=", z, "=", map (intToDigit . (s Map.!)) z]
