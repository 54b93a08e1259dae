-- | A largest clique of a random graph, by branch and bound with a colouring bound. Arguments: VERTICES PERCENT SEED.
module Main (main) where

import Control.Parallel.Search
import Data.Array
import Data.Bits
import qualified Data.IntSet as IntSet
import System.Environment

-- | A clique, its size, the most that it can grow to, and the vertices that could join it.
data Clique = Clique {members :: [Int], size :: !Int, most :: !Int, candidates :: IntSet.IntSet}

graph :: Int -> Int -> Int -> Array Int IntSet.IntSet
graph n percent seed = listArray (0, n - 1) [IntSet.fromList [w | w <- [0 .. n - 1], joined v w] | v <- [0 .. n - 1]]
  where
    joined v w = v /= w && (scramble (scramble (seed * n * n + min v w * n + max v w)) `shiftR` 20) `mod` 100 < percent
    scramble x = let y = (x `xor` (x `shiftR` 31)) * 6364136223846793005 + 1 in y `xor` (y `shiftR` 29)

-- | Each vertex with its colour, the highest colour first.
colour :: Array Int IntSet.IntSet -> IntSet.IntSet -> [(Int, Int)]
colour neighbours = \set -> go 1 set set []
  where
    go k left open done = case IntSet.minView open of
      Just (v, rest) -> go k (IntSet.delete v left) (rest IntSet.\\ (neighbours ! v)) ((v, k) : done)
      Nothing -> if IntSet.null left then done else go (k + 1) left left done

grow :: Array Int IntSet.IntSet -> Clique -> [Clique]
grow neighbours (Clique chosen count _ set) = go set (colour neighbours set)
  where
    go _ [] = []
    go left ((v, k) : rest) =
      Clique (v : chosen) (count + 1) (count + k) (IntSet.intersection left (neighbours ! v)) : go (IntSet.delete v left) rest

main :: IO ()
main = do
  [n, percent, seed] <- map read <$> getArgs
  let neighbours = graph n percent seed
      isMaximal = IntSet.null . candidates
      bound clique = negate (if isMaximal clique then size clique else most clique)
  print (members <$> minimise bound isMaximal (grow neighbours) (Clique [] 0 n (IntSet.fromList [0 .. n - 1])))
