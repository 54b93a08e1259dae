{-# LANGUAGE FlexibleContexts #-}

import Data.Coerce
import qualified Data.Map as Map
import qualified Data.Map.Merge.Lazy as Lazy
import qualified Data.Map.Merge.Strict as Strict
import Data.Monoid
import Data.Ord (Down (..))
import Data.List (sort)
import Data.Semigroup (Arg (..), Max (..), Min (..))
import GHC.Conc

newtype Cost = Cost Int deriving (Show)

newtype Table a = Table (Map.Map Char [a]) deriving (Show)

total :: Coercible a Int => [a] -> Int
total xs = sum (map coerce xs)

descending :: [Int] -> [Int]
descending = coerce (sort :: [Down Int] -> [Down Int])

main :: IO ()
main = do
  print (coerce [1, 2 :: Int] :: [Cost], total [Cost 3, Cost 4], total [Sum (5 :: Int)], descending [1, 3, 2])
  print (coerce (Map.singleton 'a' [Sum (1 :: Int)]) :: Table Cost, coerce ((+) :: Int -> Int -> Int) (Cost 1) (Cost 2) :: Cost)
  print (Min 1 + 2 :: Min Int, sum (Max 'a' `seq` Max 2), traverse Just (Arg 'k' True), succ (Max 'a'))
  let a = Map.fromList (zip "abcd" [1 :: Int ..])
      b = Map.fromList (zip "cdef" [10 :: Int ..])
      ifOdd _ x = if odd x then Just (-x) else Nothing
  print (Lazy.merge Lazy.dropMissing Lazy.preserveMissing (Lazy.zipWithMatched (const (+))) a b)
  print (Strict.merge (Strict.filterMissing (const odd)) (Strict.mapMaybeMissing ifOdd) (Strict.zipWithMaybeMatched (const ifOdd)) a b)
  print (Map.keys (Lazy.merge (Lazy.mapMissing undefined) (Lazy.mapMaybeMissing ifOdd) (Lazy.zipWithMatched undefined) a b))
  n <- getNumCapabilities
  print (n `par` n `pseq` n == numCapabilities)
