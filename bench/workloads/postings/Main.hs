{-# LANGUAGE BangPatterns #-}
-- An inverted index with lazy postings, which every query reads. Arguments: DOCUMENTS QUERIES FORCED.
import Control.DeepSeq
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import qualified Data.Map as Map
import qualified Data.IntSet as S
import System.Environment (getArgs)
mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound
word :: Int -> Int -> String
word n r = show (r `mod` n)
main :: IO ()
main = do
  [n, queries, forced] <- map read <$> getArgs
  let index = Map.fromListWith (++) [(word n (mix d i), [d]) | d <- [1 .. n], i <- [1 .. 4]]
      look r = Map.findWithDefault [] (word n r) index
      ask q = foldl' (\a i -> mix a (S.size (S.fromList (look (mix a i) ++ look (mix i a))))) q [1 .. 3000]
      ready = if forced == 1 then rnf index else Map.size index `seq` ()
  print (ready `pseq` foldl' mix 1 (parMap rseq ask [1 .. queries]))
