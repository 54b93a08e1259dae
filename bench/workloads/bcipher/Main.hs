-- Breaks substitution ciphers by restarted hill climbing over a 4-gram model.
-- The language is Zipfian, so a few keys of the model take most of the probes.
-- usage: corpusWords textWords restarts steps seed
{-# LANGUAGE BangPatterns, GeneralizedNewtypeDeriving #-}
module Main where

import Control.DeepSeq (force)
import Control.Exception (evaluate)
import Control.Monad
import Control.Monad.State.Strict
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import Data.List
import qualified Data.Map.Strict as Map
import Data.Ord (comparing)
import Data.Word
import System.Environment (getArgs)

newtype Rand a = Rand (State Word32 a) deriving (Functor, Applicative, Monad, MonadState Word32)

runRand :: Int -> Rand a -> a
runRand seed (Rand m) = evalState m (fromIntegral seed * 2654435761 .|. 1)

below :: Int -> Rand Int
below n = do
  modify' (step (`shiftL` 5) . step (`shiftR` 17) . step (`shiftL` 13))
  gets ((`mod` n) . fromIntegral)
  where step f x = x `xor` f x

-- | Roughly 1/rank.
zipf :: Int -> Rand Int
zipf n = do
  e <- below (finiteBitSize n - countLeadingZeros n)
  o <- below (bit e)
  pure ((bit e + o - 1) `mod` n)

alphabet :: String
alphabet = "etaoinshrdlcumwfgypbvkjxqz"

prose :: Array Int String -> Int -> Rand String
prose vocab n = unwords <$> replicateM n ((vocab !) <$> zipf (rangeSize (bounds vocab)))

grams :: String -> [String]
grams s = [[a, b, c, d] | a : b : c : d : _ <- tails s]

type Model = Map.Map String Int
type Key = UArray Char Char

train :: String -> Model
train text = Map.map weight (Map.fromListWith (+) [(g, 1 :: Int) | g <- grams text])
  where weight c = round (100 * logBase 2 (fromIntegral c + 1.5 :: Double))

decode :: Key -> String -> String
decode key = map (\c -> if c == ' ' then c else key ! c)

climb :: Model -> String -> Int -> Rand (Int, String)
climb model cipher steps = do
  start <- foldM (\k _ -> mutate k) byFrequency [1 .. 4 :: Int]
  go steps start (score start)
  where
    byFrequency = array ('a', 'z') (zip (sortOn (\c -> negate (length (filter (== c) cipher))) ['a' .. 'z']) alphabet)
    score key = sum [Map.findWithDefault 0 g model | g <- grams (decode key cipher)]
    letter = (['a' ..] !!) <$> below 26
    mutate :: Key -> Rand Key
    mutate key = do
      a <- letter
      b <- letter
      return $! key // [(a, key ! b), (b, key ! a)]
    go :: Int -> Key -> Int -> Rand (Int, String)
    go 0 key !s = return (s, elems key)
    go n key !s = do
      key' <- mutate key
      let s' = score key'
      if s' >= s then go (n - 1) key' s' else go (n - 1) key s

main :: IO ()
main = do
  [corpusWords, textWords, restarts, steps, seed] <- fmap (map read) getArgs
  let (corpus, plain) = runRand seed $ do
        let size = corpusWords `div` 4
        ws <- replicateM size (below 7 >>= \l -> replicateM (l + 2) ((alphabet !!) <$> zipf 26))
        let vocab = listArray (0, size - 1) ws
        (,) <$> prose vocab corpusWords <*> prose vocab textWords
      cipher = decode (listArray ('a', 'z') (reverse alphabet)) plain
  model <- evaluate (force (train corpus))
  let runs = [runRand (seed + 31 * r) (climb model cipher steps) | r <- [1 .. restarts]] `using` parList rdeepseq
      (best, key) = maximumBy (comparing fst) runs
      right = length (filter id (zipWith (==) plain (decode (listArray ('a', 'z') key) cipher)))
  putStrLn $ unwords ["grams", show (Map.size model), "best", show best, key, show right ++ "/" ++ show (length plain), "total", show (sum (map fst runs))]
