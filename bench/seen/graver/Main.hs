-- The primitive partition identities with parts up to n, such as 1 + 1 + 4 = 3 + 3: the Graver basis of (1 2 ... n).
-- Pottier's completion: add pairs of known vectors, and keep the sums that no known vector divides. The shortest
-- waiting vectors join the basis in each round, and a trie over the basis answers the question of division.
module Main (main) where

import Control.Parallel.Strategies
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import qualified Data.Set as Set
import System.Environment (getArgs)

type Vector = [Int]
newtype Trie = Trie (IntMap.IntMap Trie)

insert :: Trie -> Vector -> Trie
insert trie [] = trie
insert (Trie m) (x : xs) = Trie (IntMap.insert x (insert (IntMap.findWithDefault (Trie IntMap.empty) x m) xs) m)

-- Whether some vector of the trie lies between 0 and this one in every coordinate.
divides :: Trie -> Vector -> Bool
divides _ [] = True
divides (Trie m) (x : xs) = any (\k -> maybe False (`divides` xs) (IntMap.lookup k m)) [min 0 x .. max 0 x]

norm :: Vector -> Int
norm = sum . map abs

signs :: Vector -> [Vector]
signs v = [v, map negate v]

byNorm :: [Vector] -> IntMap.IntMap (Set.Set Vector)
byNorm vs = IntMap.fromListWith Set.union [(norm v, Set.singleton (maximum (signs v))) | v <- vs]

-- Only vectors up to the norm `reach` are used as the second of a pair. Each round's additions are returned.
complete :: Int -> Trie -> [Vector] -> IntMap.IntMap (Set.Set Vector) -> [[Vector]]
complete reach trie short waiting = case IntMap.minViewWithKey waiting of
  Nothing -> []
  Just ((size, candidates), later) ->
    let listed = Set.toList candidates
        fresh = [v | (v, False) <- zip listed (map (divides trie) listed `using` parListChunk 500 rseq)]
        trie' = foldl' insert trie (concatMap signs fresh)
        short' = if size <= reach then concatMap signs fresh ++ short else short
        sums us = byNorm [s | u <- us, v <- short', let s = zipWith (+) u v, norm s > size, not (divides trie' s)]
        found = parMap rdeepseq sums (chunks 50 fresh)
    in trie' `seq` fresh : complete reach trie' short' (IntMap.unionsWith Set.union (later : found))

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

main :: IO ()
main = do
  [n, reach] <- map read <$> getArgs
  let split a b = [fromEnum (k == a) + fromEnum (k == b) - fromEnum (k == a + b) | k <- [1 .. n]]
      rounds = complete reach (Trie IntMap.empty) [] (byNorm [split a b | a <- [1 .. n], b <- [a .. n - a]])
  putStrLn ("rounds " ++ show (map length rounds))
  putStrLn ("identities " ++ show (sum (map length rounds)))
  putStrLn ("longest " ++ show (last (concat rounds)))
